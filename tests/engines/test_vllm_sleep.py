"""An engine that sleeps and wakes while the connector has work in hand."""

import json
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait
from unittest import mock

import pytest
import requests
import stress
import tiny_models
import vllm
from harness import wait_until
from kvtarn.engines._mover import Loader
from stepped_engine import SteppedEngine
from vllm.v1.request import RequestStatus
from vllm_server import AS_ON_A_GPU, CHUNK, ENVIRONMENT, Server, connector, new_prompt, running


@pytest.fixture(scope="module")
def model():
    return tiny_models.build("llama")


def test_a_request_that_runs_through_a_sleep_is_answered(model, tmp_path, shared_pool):
    """vLLM 0.36 repeats the connector's handshake when it wakes."""
    folder = tiny_models.save(model, tmp_path / "model")
    settings = connector(shared_pool.address, wait_for_saves=True, staging_mib=64)
    with (
        running(Server(folder, tmp_path / "log", settings, "--dtype=float32", **AS_ON_A_GPU)) as (server,),
        ThreadPoolExecutor() as threads,
    ):
        reply = threads.submit(server.ask, prompt := new_prompt(CHUNK + 9, "sleeps"), max_tokens=1500)
        wait_until(lambda: server.metric("num_requests_running") > 0, "the request runs")
        for level in (0, 1):
            server.post(f"/sleep?level={level}&mode=keep")
            assert not reply.done()
            server.post("/wake_up")
        stress.check(model, prompt, reply.result())
        server.forget()
        assert server.ask(prompt).cached_tokens == CHUNK


def test_a_pause_that_keeps_its_requests_succeeds_in_mid_load(model, tmp_path, shared_pool):
    folder = tiny_models.save(model, tmp_path / "model")
    settings = connector(shared_pool.address, "faulty_connector", wait_for_saves=True, staging_mib=64)
    (fault := tmp_path / "fault").write_text("")
    variables = AS_ON_A_GPU | {"FAULT": str(fault)}
    with (
        running(Server(folder, tmp_path / "log", settings, "--dtype=float32", **variables)) as (server,),
        ThreadPoolExecutor() as threads,
    ):
        for stop, go in [("/pause?mode=keep", "/resume"), ("/sleep?level=1&mode=keep", "/wake_up")]:
            server.ask(prompt := new_prompt(4 * CHUNK + 9, stop))
            server.forget()
            fault.write_text("loads wait")
            reply = threads.submit(server.ask, prompt)
            wait_until(lambda: fault.read_text() == "a load waits", "the load has begun")
            paused = threads.submit(server.post, stop)
            wait_until(lambda: requests.get(f"{server.url}/is_sleeping").json()["is_sleeping"], "it pauses")
            fault.write_text("")
            try:
                paused.result()
            finally:
                server.post(go)
            stress.check(model, prompt, reply.result())
        server.forget()  # No block is left behind.


@pytest.mark.skipif(
    not vllm.__version__.startswith("0.32."), reason="Mamba-2 needs the kernels of its version"
)
def test_a_reset_succeeds_while_a_loaded_request_finds_no_room_in_a_step(tmp_path, shared_pool):
    """As in a pause that keeps its requests. With recurrent layers, a step takes a whole block or nothing."""
    folder = tiny_models.save(tiny_models.build("granitemoehybrid"), tmp_path / "model")
    settings = connector(shared_pool.address, wait_for_saves=True, staging_mib=64)
    with SteppedEngine(folder, settings, block_size=CHUNK, max_num_batched_tokens=CHUNK) as engine:
        prompt = new_prompt(4 * CHUNK + 9, "no room")
        engine.ask(prompt[: 2 * CHUNK + 9])
        engine.forget()
        engine.finish(decoding := engine.add(new_prompt(9, "decodes"), max_tokens=2000))
        name = engine.add(prompt)
        *_, request = engine.scheduler.requests.values()
        while not (request.status == RequestStatus.WAITING and request.num_computed_tokens > 0):
            assert not request.is_finished()
            engine.step()
        assert engine.core.reset_prefix_cache(reset_running_requests=True)
        engine.abort(decoding)
        token = engine.finish(name).token
        engine.forget()  # No block is left behind.
        assert engine.ask(prompt).token == token


def test_a_reset_of_running_requests_succeeds_in_mid_load(model, tmp_path, shared_pool):
    folder = tiny_models.save(model, tmp_path / "model")
    with SteppedEngine(folder, connector(shared_pool.address, wait_for_saves=True, staging_mib=64)) as engine:
        for is_aborted in (False, True):
            token = engine.ask(prompt := new_prompt(4 * CHUNK + 9, f"reset {is_aborted}")).token
            engine.forget()
            name = engine.add(prompt)
            *_, request = engine.scheduler.requests.values()
            with mock.patch.object(Loader, "take_results", return_value=[]):  # However fast the load is.
                while request.status != RequestStatus.WAITING_FOR_REMOTE_KVS:
                    assert not request.is_finished()
                    engine.step()
            if is_aborted:
                engine.abort(name)
            assert engine.core.reset_prefix_cache(reset_running_requests=True)
            assert is_aborted or engine.finish(name).token == token
            engine.forget()  # No block is left behind.
            assert not engine.scheduler.requests


def test_a_reset_frees_no_block_that_a_load_may_yet_write(model, tmp_path, shared_pool):
    folder = tiny_models.save(model, tmp_path / "model")
    settings = connector(shared_pool.address, "faulty_connector", wait_for_saves=True, staging_mib=64)
    (fault := tmp_path / "fault").write_text("")
    flags = ("--dtype=float32", "--tensor-parallel-size=2")
    with (
        ThreadPoolExecutor() as threads,
        running(Server(folder, tmp_path / "log", settings, *flags, FAULT=str(fault))) as (server,),
    ):
        server.ask(prompt := new_prompt(4 * CHUNK + 9, "held load"))
        server.forget()
        fault.write_text("loads wait")
        reply = threads.submit(server.ask, prompt)
        wait_until(lambda: fault.read_text() == "a load waits", "the load has begun")
        reset = threads.submit(server.post, "/reset_prefix_cache?reset_running_requests=true")
        assert not wait([reset], timeout=2).done
        fault.write_text("")
        assert reset.result().json()["success"]
        stress.check(model, prompt, reply.result())
        server.forget()  # No block is left behind.


SLEEPER = """
import json, sys, vllm
engine = vllm.LLM(
    sys.argv[1], dtype="float32", enforce_eager=True, max_model_len=2048, kv_cache_memory_bytes=64 << 20,
    tensor_parallel_size=int(sys.argv[3]),
    kv_transfer_config=vllm.config.KVTransferConfig(**json.loads(sys.argv[2])))

def ask(n):
    prompt = {"prompt_token_ids": list(range(n, n + 1030))}
    (output,) = engine.generate([prompt], vllm.SamplingParams(temperature=0, max_tokens=1), use_tqdm=False)
    return output.num_cached_tokens, output.outputs[0].token_ids[0]

for n in range(4):
    cached, token = ask(n)
    assert cached == 0
    if n % 2:
        assert engine.reset_prefix_cache()
    else:
        engine.sleep(1)
        engine.wake_up()
    # The save may still be on its way to the pool.
    while (restored := ask(n))[0] < 1024:
        assert engine.reset_prefix_cache()
    assert restored == (1024, token)
print("It slept.")
"""


@pytest.mark.parametrize("ranks", [1, 2])
def test_an_engine_in_its_callers_process_can_sleep_after_a_save(ranks, model, tmp_path, shared_pool):
    """It takes no step after its last answer, in which to hear that the save has let go of its blocks."""
    folder = tiny_models.save(model, tmp_path / "model")
    settings = json.dumps(connector(shared_pool.address, staging_mib=64))
    with (log := tmp_path / "log").open("w") as output:
        command = [sys.executable, "-c", SLEEPER, folder, settings, str(ranks)]
        subprocess.run(
            command, env=os.environ | ENVIRONMENT | AS_ON_A_GPU, stdout=output, stderr=output, timeout=600
        )
    assert "It slept." in log.read_text(), log.read_text()[-6000:]


def test_a_reset_succeeds_while_a_pipeline_has_steps_in_flight(tmp_path, make_pool):
    pool, model = make_pool(meta=1, nodes=2), tiny_models.save(tiny_models.build("llama"), tmp_path / "model")
    flags = "--dtype=float32", "--pipeline-parallel-size=2"
    server = Server(model, tmp_path / "log", connector(pool.address), *flags, VLLM_CPU_SIM_MULTI_NUMA="0")
    with running(server), ThreadPoolExecutor(4) as threads:
        if vllm.__version__.startswith("0.32."):  # On a CPU it skips a stage's warm-up.
            server.post("/collective_rpc", method="execute_dummy_batch")
        asked = [threads.submit(server.ask, new_prompt(3 * CHUNK + 9, n), 8) for n in range(60)]
        resets = []
        while not all(each.done() for each in asked):
            resets.append(
                requests.post(f"{server.url}/reset_prefix_cache?reset_running_requests=true", timeout=60)
            )
            time.sleep(0.5)
        assert not any(each.exception() for each in asked)
    for reset in resets:
        reset.raise_for_status()
