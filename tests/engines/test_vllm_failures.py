"""What goes wrong in one engine must not reach the others, and what the pool refuses must not stop it."""

import contextlib
import itertools
import json
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import pytest
import stress
import tiny_models
import vllm
from harness import all_stopped, wait_until
from stepped_engine import SteppedEngine
from vllm.model_executor.layers.attention import Attention
from vllm_server import AS_ON_A_GPU, CHUNK, ENVIRONMENT, Server, connector, new_prompt, running


def test_neither_a_step_that_fails_nor_the_next_is_saved(tmp_path, shared_pool):
    """A server has often queued the next step already, which builds on the blocks of the one that failed."""
    folder = tiny_models.save(tiny_models.build("llama"), tmp_path / "model")
    settings = connector(shared_pool.address, wait_for_saves=True, staging_mib=64)
    with SteppedEngine(folder, settings, max_num_batched_tokens=2 * CHUNK) as engine:
        before = shared_pool.status()["objects"]
        try:
            raise LookupError("The engine's caller is handling this, which is no failure of a step.")
        except LookupError:
            engine.ask(new_prompt(CHUNK + 1, "sound"))
        assert shared_pool.status()["objects"] == (before := before + 2)

        name = engine.add(new_prompt(5 * CHUNK, "fails"))
        with mock.patch.object(Attention, "forward", side_effect=MemoryError), pytest.raises(MemoryError):
            engine.finish(name)
        engine.finish(name)
        assert shared_pool.status()["objects"] == before


@pytest.mark.parametrize("failure", ["a step fails", "a send fails"])
@pytest.mark.parametrize("wait_for_saves", [False, True])
def test_no_stage_saves_a_step_that_another_has_failed(wait_for_saves, failure, tmp_path, make_pool):
    """The first stage sends nothing for the step that it fails. The second takes the next one's activations
    for it, which have the same shape here, and meets no error."""
    pool, folder = (
        make_pool(meta=1, nodes=2),
        tiny_models.save(tiny_models.build("llama"), tmp_path / "model"),
    )
    settings = connector(pool.address, "faulty_connector", wait_for_saves=wait_for_saves, staging_mib=64)
    (fault := tmp_path / "fault").write_text("")
    flags = ("--dtype=float32", "--pipeline-parallel-size=2", f"--max-num-batched-tokens={CHUNK}")
    variables = {"FAULT": str(fault), "VLLM_CPU_SIM_MULTI_NUMA": "0"}
    with running(Server(folder, tmp_path / "log", settings, *flags, **variables)) as (server,):
        if vllm.__version__.startswith(
            "0.32."
        ):  # On a CPU it skips the warm-up that makes a stage's buffers.
            server.post("/collective_rpc", method="execute_dummy_batch")
        server.ask(new_prompt(2 * CHUNK, "sound"), max_tokens=1)
        objects = 2 * 2 * 2  # Chunks, stages and heads.
        if not wait_for_saves:
            wait_until(lambda: pool.status()["objects"] == objects, "the sound steps are saved")
        assert pool.status()["objects"] == objects

        fault.write_text(failure)
        with pytest.raises((AssertionError, OSError)):
            server.ask(new_prompt(2 * CHUNK, "fails"), max_tokens=1)
        assert fault.read_text() == "a step has failed"
        time.sleep(3)  # For a save that should not have begun.
        assert pool.status()["objects"] == objects


def test_a_deep_pipeline_answers_long_prompts_and_saves_them(tmp_path, make_pool):
    """With a call to publish for each step in flight, eight stages would overfill vLLM's queues."""
    pool, stages, chunks = make_pool(meta=1, nodes=3), 8, 15
    folder = tiny_models.save(tiny_models.build("llama", num_hidden_layers=stages), tmp_path / "model")
    flags = ["--dtype=float32", f"--pipeline-parallel-size={stages}"]
    flags += [f"--max-num-batched-tokens={CHUNK}", "--max-model-len=4096"]
    server = Server(
        folder, tmp_path / "log", connector(pool.address, staging_mib=64), *flags, VLLM_CPU_SIM_MULTI_NUMA="0"
    )
    with ThreadPoolExecutor() as threads, running(server):
        if vllm.__version__.startswith("0.32."):  # As above.
            server.post("/collective_rpc", method="execute_dummy_batch")
        calls = [
            threads.submit(server.ask, new_prompt(chunks * CHUNK + 9, n), max_tokens=1) for n in range(3)
        ]
        for call in calls:
            call.result(timeout=120)
        objects = len(calls) * chunks * stages * 2  # There are two heads.
        wait_until(lambda: pool.status()["objects"] == objects, "every chunk is saved")


LAST_ANSWER = """
import json, sys, vllm
from kvtarn.engines.vllm import _remote
_remote._MOST_UNREAD_CALLS = 0
engine = vllm.LLM(
    sys.argv[1], dtype="float32", enforce_eager=True, max_model_len=2048, kv_cache_memory_bytes=64 << 20,
    pipeline_parallel_size=2, max_num_batched_tokens=256,
    kv_transfer_config=vllm.config.KVTransferConfig(**json.loads(sys.argv[2])))
if vllm.__version__.startswith("0.32."):
    engine.collective_rpc("execute_dummy_batch")
prompt = {"prompt_token_ids": list(range(1024))}
engine.generate([prompt], vllm.SamplingParams(temperature=0, max_tokens=1), use_tqdm=False)
print("It has answered.", flush=True)
sys.stdin.read()
"""


def test_a_pipeline_that_takes_no_step_after_its_last_answer_saves_all_of_it(tmp_path, make_pool):
    """It runs in its caller's process. Two stages are given as little room for calls as ten would have."""
    pool, log = make_pool(meta=1, nodes=2), tmp_path / "log"
    folder = tiny_models.save(tiny_models.build("llama"), tmp_path / "model")
    command = [sys.executable, "-c", LAST_ANSWER, folder, json.dumps(connector(pool.address, staging_mib=64))]
    variables = os.environ | ENVIRONMENT | AS_ON_A_GPU | {"VLLM_CPU_SIM_MULTI_NUMA": "0"}
    with (
        log.open("w") as output,
        subprocess.Popen(command, env=variables, stdin=subprocess.PIPE, stdout=output, stderr=output) as run,
    ):
        wait_until(lambda: "It has answered." in log.read_text() or run.poll(), "it answers", timeout=600)
        assert run.poll() is None, log.read_text()[-6000:]
        objects = 4 * 2 * 2  # Chunks, stages and heads.
        wait_until(lambda: pool.status()["objects"] == objects, "every chunk is saved")


def test_an_engine_starts_before_its_pool_and_outlives_each_of_its_failures(tmp_path, make_pool):
    """Servers are killed under requests that load and save. It has two ranks, which must stay in step."""
    pool, model = make_pool(meta=1, nodes=3), tiny_models.build("llama")
    folder, seeds = tiny_models.save(model, tmp_path / "model"), itertools.count()
    settings = connector(pool.address, wait_for_saves=True, staging_mib=64, timeout=1, lookup_timeout=0.5)
    flags = ("--dtype=float32", "--tensor-parallel-size=2")

    def ask(prompt: list[int]) -> int:
        stress.check(model, prompt, answer := server.ask(prompt))
        return answer.cached_tokens

    def restores() -> bool:
        ask(saved := new_prompt(2 * CHUNK + 9, next(seeds)))
        server.forget()
        prompts.append(saved)
        return ask(saved) == 2 * CHUNK

    with contextlib.ExitStack() as stack, ThreadPoolExecutor() as threads:
        with all_stopped(pool):
            (server,) = stack.enter_context(running(Server(folder, tmp_path / "log", settings, *flags)))
            prompts = [new_prompt(2 * CHUNK + 9, next(seeds))]
            assert ask(prompts[0]) == 0
        nodes, metas = pool.names("node"), pool.names("meta")
        for victims in (nodes[:1], nodes, metas, nodes + metas):
            wait_until(restores, "the engine uses the pool", timeout=120)
            server.forget()
            asked = [*prompts[-2:], *(new_prompt(2 * CHUNK + 9, next(seeds)) for _ in range(2))]
            under_way = threads.map(ask, asked)
            for name in victims:
                pool.kill(name)
            list(under_way)
            server.forget()
            list(threads.map(ask, asked))
            for name in victims:
                pool.restart(name)
            pool.wait_healthy()
        wait_until(restores, "the engine uses the pool", timeout=120)


def test_a_server_whose_token_may_only_read_goes_on_answering(tmp_path, make_pool):
    pool, model = make_pool(meta=1, nodes=2, token="the-token-of-this-pool"), tiny_models.build("llama")
    folder = tiny_models.save(model, tmp_path / "model")
    settings = connector(pool.address, wait_for_saves=True, staging_mib=64)
    variables = AS_ON_A_GPU | {"KVTARN_TOKEN": pool.token("--read=default/*")}
    with running(Server(folder, tmp_path / "log", settings, "--dtype=float32", **variables)) as (server,):
        for n in range(3):
            stress.check(model, prompt := new_prompt(2 * CHUNK + 9, n), server.ask(prompt))
    assert "Such calls count as misses" in server.log.read_text()
