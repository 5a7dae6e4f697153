"""Two real vLLM servers, each with a real LMCache server, which have only the pool in common."""

import contextlib
import json
import os
import random
import re
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock

import pytest
import requests
import restore_prefix as example
import stress
import tiny_models
import vllm
from harness import Valve, free_address, wait_until
from kvtarn.engines.lmcache_vllm import GuardedLMCacheConnector
from l2_bench import GUARD, kvtarn_adapter
from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorRole
from vllm_server import AS_ON_A_GPU, CHUNK, Server, agree, new_prompt, plug_in, running

LMCACHES_OWN = "lmcache.integration.vllm.lmcache_mp_connector"


class LMCacheServer(contextlib.AbstractContextManager):
    def __init__(self, log, adapter: dict | list[str], *flags: str, port: str | None = None) -> None:
        """In place of the adapter's settings, a whole command may be given."""
        self.log, self.port, http = log, port or free_address().split(":")[1], free_address().split(":")[1]
        self.url = f"http://127.0.0.1:{http}"
        command = ["lmcache", "server", "--l1-size-gb=0.25", "--eviction-policy=LRU"]
        command += ["--supported-transfer-mode=auto", f"--l2-adapter={json.dumps(adapter)}"]
        command = [*(adapter if isinstance(adapter, list) else command), "--host=127.0.0.1"]
        command += [f"--port={self.port}", "--http-host=127.0.0.1", f"--http-port={http}", *flags]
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

    def answers(self) -> bool:
        with contextlib.suppress(requests.ConnectionError):
            return requests.get(f"{self.url}/metrics").ok
        return False

    def connector(self, through: Valve | None = None) -> dict:
        return {
            **GUARD,
            "kv_role": "kv_both",
            "kv_connector_extra_config": {
                "lmcache.mp.host": "tcp://127.0.0.1",
                "lmcache.mp.port": int(through.address.split(":")[1] if through else self.port),
            },
        }


def test_a_prompt_served_by_one_hits_in_the_other(tmp_path, shared_pool):
    model = tiny_models.save(example.small_llama(), tmp_path / "model")
    with contextlib.ExitStack() as stack:
        caches = [
            stack.enter_context(LMCacheServer(tmp_path / f"lmcache{n}.log", kvtarn_adapter(shared_pool)))
            for n in range(2)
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
            stack.enter_context(LMCacheServer(tmp_path / f"lmcache{n}.log", kvtarn_adapter(shared_pool)))
            for n in range(2)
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


def test_servers_that_pack_the_state_differently_share_none(tmp_path, shared_pool):
    """The two kinds of FP8 have the same size. The third server packs as the first does."""
    model = tiny_models.save(tiny_models.build("llama"), tmp_path / "model")
    with contextlib.ExitStack() as stack:
        caches = []
        for n, kind in enumerate(["float8_e4m3fn", "float8_e5m2", "float8_e4m3fn"]):
            adapter = kvtarn_adapter(shared_pool, "packed") | {"serde": {"type": "fp8", "fp8_dtype": kind}}
            caches.append(stack.enter_context(LMCacheServer(tmp_path / f"lmcache{n}.log", adapter)))
        wait_until(lambda: all(cache.metrics() is not None for cache in caches), "LMCache is up", timeout=300)
        servers = [
            Server(model, tmp_path / f"vllm{n}.log", cache.connector(), "--dtype=float32", **AS_ON_A_GPU)
            for n, cache in enumerate(caches)
        ]
        first, unlike, alike = stack.enter_context(running(*servers))

        before = shared_pool.status()["objects"]
        computed = first.ask(prompt := new_prompt(4 * CHUNK + 6, "packed"))
        wait_until(lambda: shared_pool.status()["objects"] == before + 4, "the prompt is in the pool")
        assert unlike.ask(prompt) == computed
        assert alike.ask(prompt).cached_tokens == 4 * CHUNK


def test_lmcache_does_not_start_for_an_engine_with_lora(tmp_path, shared_pool):
    """Its keys do not name a request's adapter, so a request without one would get the adapter's state."""
    engine = "vllm serve model --dtype=bfloat16 --enable-lora --lora-modules tuned=/adapter"
    with LMCacheServer(tmp_path / "log", kvtarn_adapter(shared_pool, engine=engine)) as cache:
        refusal = "ValueError: kvtarn cannot reuse the prefixes of an engine with --enable-lora"
        wait_until(lambda: refusal in cache.log.read_text() or cache.answers(), "it settles", timeout=300)
        assert refusal in cache.log.read_text() and not cache.answers()


def test_a_prefix_lm_shares_nothing(tmp_path, shared_pool):
    """Its beginning's state depends on what follows, and nothing in its command line shows that."""
    model = tiny_models.save(tiny_models.build("hrm_text"), tmp_path / "model")
    flags = ("--dtype=float32", "--max-num-batched-tokens=2048")
    with contextlib.ExitStack() as stack:
        adapter = kvtarn_adapter(shared_pool, "prefix LM")
        caches = [stack.enter_context(LMCacheServer(tmp_path / f"lmcache{n}.log", adapter)) for n in range(2)]
        wait_until(lambda: all(cache.metrics() is not None for cache in caches), "LMCache is up", timeout=300)
        servers = [
            Server(model, tmp_path / f"vllm{n}.log", cache.connector(), *flags, **AS_ON_A_GPU)
            for n, cache in enumerate(caches)
        ]
        first, second = stack.enter_context(running(*servers))

        one, other = (new_prompt(520, "beginning") + new_prompt(400, question) for question in range(2))
        first.ask(one)
        wait_until(lambda: 'wait_seconds_count{call="save"}' in caches[0].metrics(), "LMCache has offered it")
        answer = second.ask(other)
        assert agree(answer, second.ask(other, cache_salt="computed afresh")) and answer.cached_tokens == 0


def test_a_step_that_fails_is_not_stored(tmp_path, make_pool):
    """vLLM 0.32 ends such a step for the connector, and LMCache's server outlives the engine."""
    pool, model = make_pool(meta=1, nodes=2), tiny_models.save(tiny_models.build("llama"), tmp_path / "model")
    (fault := tmp_path / "fault").write_text("")
    with contextlib.ExitStack() as stack:
        cache = stack.enter_context(LMCacheServer(tmp_path / "lmcache.log", kvtarn_adapter(pool)))
        wait_until(lambda: cache.metrics() is not None, "LMCache is up", timeout=300)
        settings = cache.connector() | {"kv_connector_module_path": "faulty_lmcache"}
        server = Server(model, tmp_path / "vllm.log", settings, "--dtype=float32", FAULT=str(fault))
        stack.enter_context(running(server))
        server.ask(new_prompt(2 * CHUNK + 9, "sound"))
        wait_until(lambda: pool.status()["objects"] == 2, "the sound step is saved")
        fault.write_text("a step fails")
        with pytest.raises((AssertionError, OSError)):
            server.ask(new_prompt(2 * CHUNK + 9, "fails"))
        assert fault.read_text() == "a step has failed"
        time.sleep(3)  # For a save that should not have begun.
        assert pool.status()["objects"] == 2


@pytest.mark.parametrize(
    ("option", "reason"),
    [("pipeline_parallel_size", "cannot run a pipeline"), ("tensor_parallel_size", "--no-async-scheduling")],
)
def test_workers_that_could_store_one_anothers_failed_step_are_refused(option, reason, tmp_path):
    model = tiny_models.save(tiny_models.build("llama"), tmp_path / "model")
    with mock.patch.dict(os.environ):  # vLLM sets variables as it goes.
        config = vllm.EngineArgs(model=str(model), max_model_len=2048, **{option: 2}).create_engine_config()
    config.scheduler_config.async_scheduling = True  # As on a GPU.
    with pytest.raises(ValueError, match=f"kvtarn.*{reason}"):
        GuardedLMCacheConnector(config, KVConnectorRole.SCHEDULER)


@contextlib.contextmanager
def behind_lmcache(tmp_path, pool, model, *engines: tuple[dict, list[str]]):
    """Each engine, with its changes to the connector and its flags, has its own LMCache server."""
    with contextlib.ExitStack() as stack:
        caches = [
            stack.enter_context(LMCacheServer(tmp_path / f"lmcache{n}.log", kvtarn_adapter(pool)))
            for n in range(len(engines))
        ]
        wait_until(lambda: all(cache.metrics() is not None for cache in caches), "LMCache is up", timeout=300)
        servers = [
            Server(model, tmp_path / f"vllm{n}.log", cache.connector() | changes, "--dtype=float32", *flags)
            for n, (cache, (changes, flags)) in enumerate(zip(caches, engines, strict=True))
        ]
        stack.callback(remove_shared_blocks, servers)
        yield caches, stack.enter_context(running(*servers))


def remove_shared_blocks(servers: list[Server]) -> None:
    """A killed worker in `lmcache_driven` mode leaves them, and the next with its process id cannot start."""
    for log in (server.log for server in servers if server.log.exists()):
        for pid in set(re.findall(r"Worker pid=(\d+)", log.read_text())):
            for path in Path("/dev/shm").glob(f"lmcache_kv_{pid}_*"):
                path.unlink()


def has_offered(cache: LMCacheServer) -> bool:
    return 'wait_seconds_count{call="save"}' in cache.metrics()


def test_an_engine_with_a_flag_that_its_description_lacks_shares_nothing(tmp_path, make_pool):
    pool, model = make_pool(meta=1, nodes=2), tiny_models.save(tiny_models.build("llama"), tmp_path / "model")
    engines = ({}, ['--hf-overrides={"rms_norm_eps": 0.5}']), ({}, [])
    with behind_lmcache(tmp_path, pool, model, *engines) as (_, (first, second)):
        first.ask(prompt := new_prompt(2 * CHUNK + 9, "flag"))
        wait_until(lambda: pool.status()["objects"] == 2, "the prompt is in the pool")
        assert agree(second.ask(prompt), second.ask(prompt, cache_salt="computed afresh"))
    compare = [sys.executable, "-m", "kvtarn.engines", "diff", first.log, second.log]
    diff = subprocess.run(compare, capture_output=True, text=True).stdout
    assert [line for line in diff.splitlines() if line[0] != " "] == ["model_config.hf_config.rms_norm_eps"]


@pytest.mark.parametrize(
    "engine",
    [
        ({"kv_connector": "LMCacheMPConnector", "kv_connector_module_path": LMCACHES_OWN}, []),
        ({}, ["--scheduling-policy=priority"]),
    ],
    ids=["no guard", "an unsafe flag"],
)
def test_an_engine_that_is_less_safe_than_its_description_shares_nothing(engine, tmp_path, make_pool):
    pool, model = make_pool(meta=1, nodes=2), tiny_models.save(tiny_models.build("llama"), tmp_path / "model")
    with behind_lmcache(tmp_path, pool, model, engine) as ((cache,), (server,)):
        server.ask(new_prompt(2 * CHUNK + 9, "unsafe"))
        wait_until(lambda: has_offered(cache), "LMCache has offered it")
        assert pool.status()["objects"] == 0 and "is not shared" in cache.log.read_text()


def test_an_engine_whose_weights_are_replaced_neither_loads_nor_stores(tmp_path, make_pool):
    """Each has two ranks, in processes other than the scheduler's."""
    pool, old, new = (
        make_pool(meta=1, nodes=2),
        tiny_models.build("llama"),
        tiny_models.build("llama", seed=1),
    )
    model, other = tiny_models.save(old, tmp_path / "model"), tiny_models.save(new, tmp_path / "other")
    with behind_lmcache(tmp_path, pool, model, *[({}, ["--tensor-parallel-size=2"])] * 2) as (_, servers):
        changed, untouched = servers
        shared, stale, fresh = (new_prompt(2 * CHUNK + 9, n) for n in range(3))
        untouched.ask(shared)
        untouched.ask(stale)
        wait_until(lambda: pool.status()["objects"] == 2 * 4, "the prompts are in the pool")
        assert (answer := changed.ask(shared)).cached_tokens == 2 * CHUNK
        stress.check(old, shared, answer)

        changed.post("/collective_rpc", method="reload_weights", kwargs={"weights_path": str(other)})
        for prompt in (stale, fresh):
            stress.check(new, prompt, changed.ask(prompt))
        time.sleep(3)  # For a save that should not have begun.
        assert pool.status()["objects"] == 2 * 4
        stress.check(old, fresh, untouched.ask(fresh))
        changed.forget()  # No block is left behind.


def test_a_request_whose_keys_would_not_name_its_state_goes_without_lmcache(tmp_path, make_pool):
    pool, weights = make_pool(meta=1, nodes=2), tiny_models.build("llama")
    model, adapter = tiny_models.save(weights, tmp_path / "model"), tmp_path / "adapter"
    flags = [
        "--dtype=bfloat16",
        "--enable-lora",
        f"--lora-modules=tuned={tiny_models.save_adapter(adapter, 1)}",
    ]
    with behind_lmcache(tmp_path, pool, model, ({}, flags)) as (_, (server,)):
        first, second = (new_prompt(2 * CHUNK + 9, n) for n in range(2))
        server.ask(first, model="tuned")
        server.ask(second)
        wait_until(lambda: pool.status()["objects"] >= 2, "the base model's prompt is in the pool")
        assert server.ask(first).cached_tokens == server.ask(second, model="tuned").cached_tokens == 0


def test_two_engines_without_a_seal_share_nothing_in_one_lmcache_server(tmp_path, make_pool):
    pool, model = make_pool(meta=1, nodes=2), tiny_models.save(tiny_models.build("llama"), tmp_path / "model")
    with LMCacheServer(tmp_path / "lmcache.log", kvtarn_adapter(pool)) as cache:
        wait_until(lambda: cache.metrics() is not None, "LMCache is up", timeout=300)
        flags = "--dtype=float32", "--scheduling-policy=priority"
        with running(
            Server(
                model, tmp_path / "0.log", cache.connector(), *flags, '--hf-overrides={"rms_norm_eps": 0.5}'
            ),
            Server(model, tmp_path / "1.log", cache.connector(), *flags),
        ) as (first, second):
            first.ask(prompt := new_prompt(2 * CHUNK + 9, "flag"))
            time.sleep(3)  # For LMCache to store it.
            answer = second.ask(prompt)
            assert agree(answer, second.ask(prompt, cache_salt="computed afresh")), answer


def test_a_hit_that_vllm_discards_is_not_taken_for_computed(tmp_path, make_pool):
    """As with prompt_logprobs, if the lookup is answered while the request waits for blocks."""
    pool = make_pool(meta=1, nodes=2, memory="256MiB")
    model = tiny_models.save(tiny_models.build("llama"), tmp_path / "model")
    engine = ({}, ["--num-gpu-blocks-override=28"])
    with (
        behind_lmcache(tmp_path, pool, model, engine, engine) as (_, (first, second)),
        ThreadPoolExecutor() as threads,
    ):
        for seed in range(2):
            head = new_prompt(2 * CHUNK, f"system {seed}")
            before = pool.status()["objects"]
            first.ask([*head, 7])
            prompt = head + new_prompt(3 * CHUNK + 9, f"tail {seed}")
            # Others decode, so that steps do not end on blocks. One fills the cache.
            others = [threads.submit(first.ask, new_prompt(9, f"{seed} {n}"), 500) for n in range(3)]
            others.append(threads.submit(first.ask, new_prompt(1900, f"{seed} long"), 100))
            wait_until(lambda: first.metric("kv_cache_usage_perc") > 0.64, "the cache is nearly full")
            first.ask(prompt, prompt_logprobs=0)
            for other in others:
                other.result()
            wait_until(lambda n=before: pool.status()["objects"] >= n + 12, "both prompts are in the pool")
            restored = second.ask(prompt)
            assert restored.cached_tokens == 5 * CHUNK
            assert agree(restored, second.ask(prompt, cache_salt="computed afresh"))


@pytest.mark.parametrize("mode", ["lmcache_driven", "engine_driven"])
def test_an_lmcache_server_that_was_paused_shares_no_block_that_was_reused(
    mode, tmp_path, make_pool, monkeypatch
):
    monkeypatch.setenv("LMCACHE_MP_TRANSFER_MODE", mode)
    pool = make_pool(meta=1, nodes=2, memory="256MiB")
    model = tiny_models.save(tiny_models.build("llama"), tmp_path / "model")
    engine = ({}, ["--num-gpu-blocks-override=28", "--max-num-batched-tokens=64"])
    with (
        behind_lmcache(tmp_path, pool, model, engine, engine) as ((cache, _), (first, second)),
        ThreadPoolExecutor() as threads,
    ):
        answers = [threads.submit(first.ask, prompt := new_prompt(7 * CHUNK + 9, "paused"))]
        while "Stored" not in cache.log.read_text() and not answers[0].done():
            time.sleep(0.002)
        os.killpg(cache.process.pid, signal.SIGSTOP)
        answers += [threads.submit(first.ask, new_prompt(1900, f"other {n}")) for n in range(3)]
        time.sleep(28)  # The engine gives the server up after two heartbeats.
        os.killpg(cache.process.pid, signal.SIGCONT)
        for answer in answers:
            answer.result()
        time.sleep(12)  # For the saves, and the engine's next heartbeat.
        restored = second.ask(prompt)
        assert agree(restored, second.ask(prompt, cache_salt="computed afresh"))
        assert (restored.cached_tokens > 0) == (mode == "engine_driven")


def test_blocks_that_have_left_the_window_are_not_saved(tmp_path, make_pool):
    """After an outage the worker stores before the scheduler looks up, and so from a local hit's head."""
    pool = make_pool(meta=1, nodes=2, memory="512MiB")
    model = tiny_models.save(tiny_models.build("mistral"), tmp_path / "model")
    with behind_lmcache(tmp_path, pool, model, ({}, []), ({}, [])) as ((cache, _), (first, second)):
        # The scheduler's heartbeats begin with its first lookup, and the worker's with its first store.
        first.ask(new_prompt(9, "short"))
        time.sleep(5)
        first.ask(new_prompt(CHUNK + 9, "long"))
        os.killpg(cache.process.pid, signal.SIGSTOP)
        wait_until(lambda: "is unhealthy" in first.log.read_text(), "the scheduler gives it up")
        resume_at = time.time() + 21  # The worker's heartbeat then finds it first.
        wait_until(lambda: first.log.read_text().count("is unhealthy") == 2, "so does the worker")
        for prompt in (prompts := [new_prompt(4 * CHUNK + 9, f"outage {n}") for n in range(10)]):
            first.ask(prompt)
        time.sleep(max(0, resume_at - time.time()))
        os.killpg(cache.process.pid, signal.SIGCONT)
        for prompt in prompts:  # Each conversation's next turn.
            first.ask(prompt + new_prompt(CHUNK, "more"))
            time.sleep(0.5)
        for prompt in prompts:
            question = prompt[: 2 * CHUNK] + new_prompt(9, "another question")
            assert agree(second.ask(question), second.ask(question, cache_salt="computed afresh"))


def test_a_client_that_hangs_up_in_mid_load_leaves_the_engine_running(tmp_path, make_pool):
    pool = make_pool(meta=1, nodes=2, memory="512MiB")
    model = tiny_models.save(tiny_models.build("llama"), tmp_path / "model")
    engine = ({}, ["--num-gpu-blocks-override=40"])
    with behind_lmcache(tmp_path, pool, model, engine) as (_, (server,)), ThreadPoolExecutor(3) as threads:
        # More than its own cache holds, so that they are loaded.
        prompts, dice = [new_prompt(4 * CHUNK + 9, n) for n in range(16)], random.Random(0)
        list(threads.map(server.ask, prompts * 2))
        assert server.metric("external_prefix_cache_hits_total") > 0
        for turn in range(10):
            busy = threads.submit(server.ask, new_prompt(1900, f"keeps it busy {turn}"))
            list(threads.map(lambda one: stress.hang_up(server, one, 0.02 + dice.random() / 4), prompts))
            busy.result()
        server.ask(prompts[0])
        wait_until(lambda: server.metric("kv_cache_usage_perc") == 0, "every block is free")


def test_a_recurrent_model_stores_from_steps_of_several_blocks(tmp_path, make_pool):
    pool = make_pool(meta=1, nodes=2, memory="256MiB")
    model = tiny_models.save(tiny_models.build("qwen3_next"), tmp_path / "model")
    flags = ["--dtype=bfloat16", "--block-size=384", "--enable-prefix-caching", "--mamba-cache-mode=align"]
    flags += ["--num-gpu-blocks-override=100", "--max-num-batched-tokens=2048"]
    with LMCacheServer(
        tmp_path / "lmcache.log", kvtarn_adapter(pool), "--separate-object-groups", "--chunk-size=384"
    ) as cache:
        wait_until(lambda: cache.metrics() is not None, "LMCache is up", timeout=300)
        with running(Server(model, tmp_path / "vllm.log", cache.connector(), *flags, **AS_ON_A_GPU)) as (
            server,
        ):
            server.ask(prompt := new_prompt(4 * 384 + 9, "recurrent"))
            wait_until(lambda: pool.status()["objects"] >= 5, "the prompt is in the pool")
            server.post("/reset_prefix_cache")
            answer = server.ask(prompt)
            assert answer.cached_tokens == 4 * 384
            assert agree(answer, server.ask(prompt, cache_salt="computed afresh"))


def test_a_chunk_at_whose_end_no_step_ended_has_no_recurrent_state(tmp_path, make_pool):
    """A chunk is two blocks. The second turn goes on from the first of them, and past the second."""
    pool = make_pool(meta=1, nodes=2, memory="256MiB")
    model = tiny_models.save(tiny_models.build("qwen3_next"), tmp_path / "model")
    flags = ["--dtype=bfloat16", "--block-size=384", "--enable-prefix-caching", "--mamba-cache-mode=align"]
    flags += ["--num-gpu-blocks-override=100", "--max-num-batched-tokens=2048"]
    with contextlib.ExitStack() as stack:
        cache = stack.enter_context(
            LMCacheServer(
                tmp_path / "lmcache.log", kvtarn_adapter(pool), "--separate-object-groups", "--chunk-size=768"
            )
        )
        wait_until(lambda: cache.metrics() is not None, "LMCache is up", timeout=300)
        server = Server(model, tmp_path / "vllm.log", cache.connector(), *flags, **AS_ON_A_GPU)
        stack.enter_context(running(server))
        prompt = new_prompt(4 * 384 + 9, "two blocks")
        server.ask(prompt[: 384 + 9])
        server.ask(prompt)
        wait_until(lambda: pool.status()["objects"] >= 5, "the prompt is in the pool")
        for question, cached in [(prompt[:768] + new_prompt(9, "another question"), 0), (prompt, 4 * 384)]:
            server.forget()
            answer = server.ask(question)
            assert agree(answer, server.ask(question, cache_salt=f"computed afresh {cached}"))
            assert answer.cached_tokens == cached


@contextlib.contextmanager
def recurrent_behind_lmcache(tmp_path, pool, weights, chunk_tokens: int, *flags: str, **variables: str):
    model = tiny_models.save(weights, tmp_path / "model")
    flags = ("--dtype=bfloat16", "--enable-prefix-caching", "--num-gpu-blocks-override=100", *flags)
    with contextlib.ExitStack() as stack:
        cache = LMCacheServer(tmp_path / "lmcache.log", kvtarn_adapter(pool), f"--chunk-size={chunk_tokens}")
        stack.enter_context(cache)
        server = Server(model, tmp_path / "vllm.log", cache.connector(), *flags, **variables)
        stack.enter_context(running(server))
        yield server


def test_a_recurrent_state_from_inside_a_block_is_not_taken_for_that_at_its_end(tmp_path, make_pool):
    """With no --block-size a block is 384 tokens, and steps end on multiples of 128: the first at 640."""
    pool = make_pool(meta=1, nodes=2, memory="256MiB")
    let_in = plug_in("steps_inside_blocks", tmp_path)
    with recurrent_behind_lmcache(tmp_path, pool, tiny_models.build("qwen3_next"), 384, **let_in) as server:
        server.ask(document := new_prompt(1900, "document"))
        server.forget()
        question = document[:768] + new_prompt(9, "another question")
        assert agree(server.ask(question), server.ask(question, cache_salt="computed afresh"))

        # vLLM's own cache would give the second turn the state at 640 for that at 768.
        turns = new_prompt(4 * 384 + 9, "two turns")
        server.ask(turns[:1000])
        server.ask(turns)
        server.forget()
        answer = server.ask(turns)
        assert answer.cached_tokens == 4 * 384
        assert agree(answer, server.ask(turns, cache_salt="computed afresh"))


def test_a_model_with_only_recurrent_layers_goes_without_lmcache(tmp_path, make_pool):
    """One step takes seven blocks, and leaves a state only in the last."""
    pool = make_pool(meta=1, nodes=2, memory="256MiB")
    weights = tiny_models.build("qwen3_next", num_hidden_layers=3, mlp_only_layers=[0, 1])
    flags = "--block-size=256", "--mamba-block-size=256", "--max-num-batched-tokens=2048"
    with recurrent_behind_lmcache(tmp_path, pool, weights, 256, *flags) as server:
        server.ask(document := new_prompt(1900, "document"))
        server.forget()
        answer = server.ask(question := document[:512] + new_prompt(9, "another question"))
        assert agree(answer, server.ask(question, cache_salt="computed afresh"))
        assert answer.cached_tokens == pool.status()["objects"] == 0
        assert "only recurrent layers" in server.log.read_text()


def test_a_recurrent_model_with_no_seal_goes_without_lmcache(tmp_path, make_pool):
    """Priorities cost it the seal here. So does `lmcache_driven` mode, in which it starts only on a GPU."""
    pool, weights = make_pool(meta=1, nodes=2), tiny_models.build("qwen3_next")
    flags = "--block-size=384", "--scheduling-policy=priority"
    with recurrent_behind_lmcache(tmp_path, pool, weights, 384, *flags) as server:
        computed = server.ask(prompt := new_prompt(2 * 384 + 9, "no seal"))
        server.forget()
        answer = server.ask(prompt)
        assert answer.cached_tokens == 0 and agree(answer, computed)
        assert "recurrent layers and no seal" in server.log.read_text()


def inside_multi_connector(*connectors: dict) -> dict:
    inside = {"connectors": list(connectors)}
    return {"kv_connector": "MultiConnector", "kv_role": "kv_both", "kv_connector_extra_config": inside}


def test_a_load_that_fails_inside_multi_connector_is_recomputed(tmp_path, make_pool):
    pool = make_pool(meta=1, nodes=2)
    model = tiny_models.save(weights := tiny_models.build("llama"), tmp_path / "model")
    with (
        LMCacheServer(tmp_path / "lmcache.log", kvtarn_adapter(pool)) as cache,
        contextlib.closing(Valve(f"127.0.0.1:{cache.port}")) as valve,
    ):
        settings = inside_multi_connector(cache.connector(valve))
        with running(Server(model, tmp_path / "vllm.log", settings, "--dtype=float32")) as (server,):
            server.ask(prompt := new_prompt(2 * CHUNK + 9, "hit"))
            wait_until(lambda: pool.status()["objects"] == 2, "the prompt is in the pool")
            server.forget()
            valve.hold(received=16 << 10)  # Enough for a lookup, and not for a load.
            stress.check(weights, prompt, server.ask(prompt))
            valve.wait_until_holding()


def test_an_engine_with_another_connector_beside_the_guard_shares_nothing(tmp_path, make_pool):
    pool, model = make_pool(meta=1, nodes=2), tiny_models.save(tiny_models.build("llama"), tmp_path / "model")
    other = {"kv_connector": "DecodeBenchConnector", "kv_role": "kv_both"}  # It "loads" made-up state.
    with LMCacheServer(tmp_path / "lmcache.log", kvtarn_adapter(pool)) as cache:
        settings = inside_multi_connector(cache.connector(), other)
        with running(Server(model, tmp_path / "vllm.log", settings, "--dtype=float32")) as (server,):
            server.ask(new_prompt(2 * CHUNK + 9, "made up"))
            wait_until(lambda: has_offered(cache), "LMCache has offered it")
            assert pool.status()["objects"] == 0 and "is not shared" in cache.log.read_text()


def test_a_lookup_that_dies_with_lmcaches_server_waits_no_longer_than_a_heartbeat(tmp_path, make_pool):
    """The next server is up beforehand, so that it answers the next heartbeat however busy the machine is."""
    pool = make_pool(meta=1, nodes=2)
    model = tiny_models.save(weights := tiny_models.build("llama"), tmp_path / "model")
    with (
        ThreadPoolExecutor() as threads,
        LMCacheServer(tmp_path / "first.log", kvtarn_adapter(pool)) as first,
        LMCacheServer(tmp_path / "next.log", kvtarn_adapter(pool)) as second,
        contextlib.closing(Valve(f"127.0.0.1:{first.port}")) as valve,
        running(Server(model, tmp_path / "vllm.log", first.connector(valve), "--dtype=float32")) as (server,),
    ):
        wait_until(second.answers, "the next server is up", timeout=300)
        server.ask(new_prompt(9, "starts the heartbeats"))
        valve.hold(sent=900)  # Less than the lookup, which has four bytes for each token.
        answer = threads.submit(server.ask, prompt := new_prompt(CHUNK - 9, "too short to be stored"))
        valve.wait_until_holding()
        valve.target = ("127.0.0.1", int(second.port))
        first.__exit__()
        valve.release()
        stress.check(weights, prompt, answer.result(timeout=60))  # LMCache alone waits for 300 s.


def test_a_load_that_fails_harms_no_other_request_with_a_window(tmp_path, make_pool):
    """After an outage the scheduler finds hits that the worker, whose heartbeat is later, does not load."""
    pool = make_pool(meta=1, nodes=2, memory="512MiB")
    model = tiny_models.save(weights := tiny_models.build("mistral"), tmp_path / "model")
    with (
        behind_lmcache(tmp_path, pool, model, ({}, [])) as ((cache,), (server,)),
        ThreadPoolExecutor() as two,
    ):
        began = time.monotonic()

        def sleep_until(phase: float) -> None:
            time.sleep((began + phase - time.monotonic()) % 10)

        # Heartbeats are 10 s apart, from the scheduler's first lookup and from the worker's first store.
        server.ask(new_prompt(9, "short"))
        sleep_until(6)
        server.ask(hit := new_prompt(4 * CHUNK + 9, "hit"))
        server.forget()
        server.ask(bystander := new_prompt(4 * CHUNK + 9, "bystander"))
        sleep_until(9)
        os.killpg(cache.process.pid, signal.SIGSTOP)
        time.sleep(22)
        os.killpg(cache.process.pid, signal.SIGCONT)
        wait_until(lambda: "resuming normal operation" in server.log.read_text(), "the scheduler finds it")
        decoding = two.submit(server.ask, bystander, 300)
        wait_until(lambda: server.metric("num_requests_running") == 1, "the bystander runs")
        stress.check(weights, hit, server.ask(hit))
        stress.check(weights, bystander, decoding.result())
        assert server.metric("external_prefix_cache_hits_total") > 0
        assert "Retrieved" not in cache.log.read_text(), "the load should have failed"


def test_an_engine_goes_on_when_its_lmcache_server_is_killed_and_started_again(tmp_path, make_pool):
    pool = make_pool(meta=1, nodes=2, memory="256MiB")
    model = tiny_models.save(weights := tiny_models.build("llama"), tmp_path / "model")
    with behind_lmcache(tmp_path, pool, model, ({}, [])) as ((cache,), (server,)):
        server.ask(saved := new_prompt(2 * CHUNK + 9, "before"))
        wait_until(lambda: pool.status()["objects"] == 2, "the prompt is in the pool")
        # It is killed as a long prompt is being stored, and so before any heartbeat has failed.
        stores = cache.log.read_text().count("Stored")
        with ThreadPoolExecutor() as threads:
            answer = threads.submit(server.ask, prompt := new_prompt(7 * CHUNK + 9, "during"))
            while cache.log.read_text().count("Stored") == stores and not answer.done():
                time.sleep(0.002)
            os.killpg(cache.process.pid, signal.SIGKILL)
            with LMCacheServer(tmp_path / "again.log", kvtarn_adapter(pool), port=cache.port):
                stress.check(weights, prompt, answer.result())

                def restores() -> bool:
                    server.forget()
                    stress.check(weights, saved, again := server.ask(saved))
                    return again.cached_tokens == 2 * CHUNK

                wait_until(restores, "it uses the pool again", timeout=300)


def test_two_requests_that_draw_the_same_id_are_answered_from_their_own_state(tmp_path, shared_pool):
    model = tiny_models.save(tiny_models.build("llama"), tmp_path / "model")
    first, second = new_prompt(600, "first"), new_prompt(600, "second")
    with LMCacheServer(tmp_path / "cache.log", kvtarn_adapter(shared_pool, timeout=60)) as cache:
        wait_until(lambda: cache.metrics() is not None, "LMCache is up", timeout=600)
        settings = cache.connector() | {"kv_connector_module_path": "sessions_never_end"}
        settings["kv_connector_extra_config"]["lmcache.mp.heartbeat_interval"] = 120
        variables = AS_ON_A_GPU | plug_in("ids_collide", tmp_path)
        with running(Server(model, tmp_path / "log", settings, "--dtype=float32", **variables)) as (server,):
            computed = server.ask(first, request_id="the same", cache_salt="another user")
            server.ask(second, request_id="the same")
            assert agree(server.ask(first, request_id="another"), computed)
            server.forget()
            assert server.ask(second, request_id="a third").cached_tokens == 2 * CHUNK
