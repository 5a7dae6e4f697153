"""Two real vLLM servers, each with a real LMCache server, which have only the pool in common."""

import contextlib
import json
import os
import signal
import subprocess

import pytest
import requests
import restore_prefix as example
import tiny_models
from harness import free_address, wait_until
from l2_bench import kvtarn_adapter
from vllm_server import CHUNK, Server, agree, new_prompt, running


class LMCacheServer(contextlib.AbstractContextManager):
    def __init__(self, log, pool) -> None:
        self.log, (self.port, http) = log, (free_address().split(":")[1] for _ in range(2))
        self.url = f"http://127.0.0.1:{http}"
        command = ["lmcache", "server", "--host=127.0.0.1", f"--port={self.port}", f"--http-port={http}"]
        command += ["--http-host=127.0.0.1", "--l1-size-gb=0.25", "--eviction-policy=LRU"]
        command += ["--supported-transfer-mode=auto", f"--l2-adapter={json.dumps(kvtarn_adapter(pool))}"]
        with log.open("w") as output:
            self.process = subprocess.Popen(command, stdout=output, stderr=output, start_new_session=True)

    def __exit__(self, *exception) -> None:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.process.pid, signal.SIGKILL)
        self.process.wait()

    def metrics(self) -> str | None:
        assert self.process.poll() is None, self.log.read_text()[-6000:]
        with contextlib.suppress(requests.ConnectionError):
            return requests.get(f"{self.url}/metrics").text

    def connector(self) -> dict:
        return {
            "kv_connector": "LMCacheMPConnector",
            "kv_connector_module_path": "lmcache.integration.vllm.lmcache_mp_connector",
            "kv_role": "kv_both",
            "kv_connector_extra_config": {
                "lmcache.mp.host": "tcp://127.0.0.1",
                "lmcache.mp.port": int(self.port),
            },
        }


def test_a_prompt_served_by_one_hits_in_the_other(tmp_path, shared_pool):
    model = tiny_models.save(example.small_llama(), tmp_path / "model")
    with contextlib.ExitStack() as stack:
        caches = [
            stack.enter_context(LMCacheServer(tmp_path / f"lmcache{n}.log", shared_pool)) for n in range(2)
        ]
        wait_until(lambda: all(cache.metrics() is not None for cache in caches), "LMCache is up", timeout=300)
        servers = [
            Server(model, tmp_path / f"vllm{n}.log", cache.connector(), "--dtype=float32")
            for n, cache in enumerate(caches)
        ]
        first, second = stack.enter_context(running(*servers))

        prompt = new_prompt(1400, seed="lmcache")
        computed = first.ask(prompt)
        wait_until(lambda: shared_pool.status()["objects"] == 5, "the prompt is in the pool")
        restored = second.ask(prompt)
        assert (computed.cached_tokens, restored.cached_tokens) == (0, 5 * CHUNK)
        assert restored.tokens == computed.tokens
        assert restored.logprobs == pytest.approx(computed.logprobs, abs=2e-3)
        assert 'lmcache_kvtarn_bytes_total{direction="loaded"} 2.097152e+07' in caches[1].metrics()


def test_keys_cover_images_and_the_cache_salt(tmp_path, shared_pool):
    model = tiny_models.save_llava(tmp_path / "model")
    with contextlib.ExitStack() as stack:
        caches = [
            stack.enter_context(LMCacheServer(tmp_path / f"lmcache{n}.log", shared_pool)) for n in range(2)
        ]
        wait_until(lambda: all(cache.metrics() is not None for cache in caches), "LMCache is up", timeout=300)
        servers = [
            Server(model, tmp_path / f"vllm{n}.log", settings, "--dtype=float32")
            for n, settings in enumerate([*(cache.connector() for cache in caches), None])
        ]
        first, second, plain = stack.enter_context(running(*servers))

        before = shared_pool.status()["objects"]
        red = first.see("red")
        wait_until(lambda: shared_pool.status()["objects"] == before + 3, "the prompt is in the pool")
        for colour, salt, cached in [
            ("blue", {}, 0),
            ("red", {"cache_salt": "bob"}, 0),
            ("red", {}, 3 * CHUNK),
        ]:
            answer = second.see(colour, **salt)
            assert answer.cached_tokens == cached and agree(answer, plain.see(colour))
            assert agree(answer, red) == (colour == "red")
