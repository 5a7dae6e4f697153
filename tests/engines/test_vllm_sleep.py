"""An engine that sleeps and wakes while the connector has work in hand."""

import json
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest
import requests
import stress
import tiny_models
from harness import wait_until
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
