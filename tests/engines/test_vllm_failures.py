"""What goes wrong in one engine must not reach the others, and what the pool refuses must not stop it."""

import time
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import pytest
import stress
import tiny_models
import vllm
from harness import wait_until
from stepped_engine import SteppedEngine
from vllm.model_executor.layers.attention import Attention
from vllm_server import AS_ON_A_GPU, CHUNK, Server, connector, new_prompt, running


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


@pytest.mark.parametrize("wait_for_saves", [False, True])
def test_no_stage_saves_a_step_that_another_has_failed(wait_for_saves, tmp_path, make_pool):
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

        fault.write_text("a step fails")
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


def test_a_server_whose_token_may_only_read_goes_on_answering(tmp_path, make_pool):
    pool, model = make_pool(meta=1, nodes=2, token="the-token-of-this-pool"), tiny_models.build("llama")
    folder = tiny_models.save(model, tmp_path / "model")
    settings = connector(pool.address, wait_for_saves=True, staging_mib=64)
    variables = AS_ON_A_GPU | {"KVTARN_TOKEN": pool.token("--read=default/*")}
    with running(Server(folder, tmp_path / "log", settings, "--dtype=float32", **variables)) as (server,):
        for n in range(3):
            stress.check(model, prompt := new_prompt(2 * CHUNK + 9, n), server.ask(prompt))
    assert "Such calls count as misses" in server.log.read_text()
