"""Two of vLLM's servers with a small Llama, in ordinary use and in trouble. Answers are checked against
transformers."""

import contextlib
import random
import re
import subprocess
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import requests
import restore_prefix as example
import tiny_models
import torch
from harness import KIB, Pool, all_paused, all_stopped, scrape, wait_until
from kvtarn.engines.keys import VllmKeys
from stress import check
from vllm_server import BLOCK, CHUNK, Answer, Server, connector, new_prompt, running

HEADS = 4


@pytest.fixture(scope="module")
def model():
    torch.set_num_threads(2)
    return example.small_llama()


@pytest.fixture(scope="module")
def model_folder(model, tmp_path_factory):
    return tiny_models.save(model, tmp_path_factory.mktemp("model"))


def ask_and_wait_for_saves(server: Server, shared_pool, prompt: list[int], chunks: int, **options) -> Answer:
    before = shared_pool.status()["objects"]
    answer = server.ask(prompt, **options)
    wait_until(
        lambda: shared_pool.status()["objects"] == before + chunks * HEADS, f"{chunks} chunks are saved"
    )
    return answer


@pytest.fixture(scope="class")
def servers(model_folder, tmp_path_factory, shared_pool):
    logs, address = tmp_path_factory.mktemp("logs"), shared_pool.address
    # The second has room to stage only three chunks, so long loads take several rounds.
    with running(
        Server(model_folder, logs / "first.log", connector(address), "--dtype=float32"),
        Server(model_folder, logs / "second.log", connector(address, staging_mib=12), "--dtype=float32"),
    ) as both:
        yield both


class TestTwoServers:
    @pytest.mark.parametrize(("length", "hit"), [(1400, 1280), (512, 512 - BLOCK), (200, 0)])
    def test_a_prompt_served_by_one_hits_in_the_other(self, servers, shared_pool, model, length, hit):
        prompt = new_prompt(length, seed=length)
        computed = ask_and_wait_for_saves(servers[0], shared_pool, prompt, chunks=length // CHUNK)
        restored = servers[1].ask(prompt)
        assert (computed.cached_tokens, restored.cached_tokens) == (0, hit)
        assert restored.tokens == computed.tokens
        check(model, prompt, restored)

    @pytest.mark.parametrize("salt", [None, "a user"])
    def test_a_router_computes_the_keys_of_a_prompt(
        self, servers: list[Server], shared_pool: Pool, salt: str | None
    ) -> None:
        prompt = new_prompt(6 * CHUNK + 9, seed=f"router {salt}")
        ask_and_wait_for_saves(servers[0], shared_pool, prompt[: 5 * CHUNK + 1], chunks=5, cache_salt=salt)
        keys = VllmKeys.from_log(servers[1].log.read_text())
        client = shared_pool.client(namespace=keys.namespace)
        assert [client.lookup(chunk) for chunk in keys.of_prompt(prompt, salt)] == [HEADS] * 5 + [0]
        assert client.lookup(keys.of_prompt(prompt, "another user")[0]) == 0

    def test_a_hit_continues_a_local_one_from_the_middle_of_a_chunk(self, servers, shared_pool, model):
        prompt = new_prompt(900, seed="middle")
        ask_and_wait_for_saves(servers[0], shared_pool, prompt, chunks=4)  # The last is a tail of one block.
        servers[1].ask(prompt[: BLOCK + 1])
        before = servers[1].metric("external_prefix_cache_hits_total")
        check(model, prompt, servers[1].ask(prompt))
        assert servers[1].metric("external_prefix_cache_hits_total") == before + 3 * CHUNK

    def test_a_next_turn_saves_only_what_is_new(self, servers, shared_pool, model):
        prompt = new_prompt(1100, seed="turns")
        ask_and_wait_for_saves(servers[0], shared_pool, prompt[:600], chunks=2)
        assert ask_and_wait_for_saves(servers[1], shared_pool, prompt, chunks=2).cached_tokens == 2 * CHUNK
        answer = servers[0].ask(prompt)
        assert answer.cached_tokens == 4 * CHUNK
        check(model, prompt, answer)

    def test_a_cache_salt_keeps_users_apart(self, servers, shared_pool):
        prompt = new_prompt(600, seed="salt")
        ask_and_wait_for_saves(servers[0], shared_pool, prompt, chunks=2, cache_salt="alice")
        assert (
            ask_and_wait_for_saves(servers[1], shared_pool, prompt, chunks=2, cache_salt="bob").cached_tokens
            == 0
        )
        assert servers[1].ask(prompt, cache_salt="alice").cached_tokens == 2 * CHUNK

    def test_one_servers_pause_leaves_the_fleets_cache(self, servers, shared_pool):
        """/sleep resets the connector by the same route."""
        prompt = new_prompt(600, seed="pause")
        ask_and_wait_for_saves(servers[0], shared_pool, prompt, chunks=2)
        for outage in (contextlib.nullcontext(), all_paused(shared_pool)):
            with outage:
                assert requests.post(f"{servers[0].url}/pause?clear_cache=true").ok
                assert requests.post(f"{servers[0].url}/resume").ok
        wait_until_sharing(servers, seed="after the pause")
        assert servers[1].ask(prompt).cached_tokens == 2 * CHUNK

    def test_hits_misses_bytes_and_waits_are_among_the_engines_metrics(self, servers, shared_pool):
        series = [
            ("kvtarn_lookups_total", "whole"),
            ("kvtarn_lookups_total", "miss"),
            ("kvtarn_loads_total", "whole"),
            ("kvtarn_bytes_total", "loaded"),
            ("kvtarn_wait_seconds_count", "lookup"),
            ("kvtarn_wait_seconds_count", "load"),
        ]
        prompt = new_prompt(600, seed="metrics")
        ask_and_wait_for_saves(servers[0], shared_pool, prompt, chunks=2)
        before = [servers[1].metric(*one) for one in series]
        servers[1].ask(prompt)
        ask_and_wait_for_saves(servers[1], shared_pool, new_prompt(300, seed="other metrics"), chunks=1)
        added = [servers[1].metric(*one) - old for one, old in zip(series, before, strict=True)]
        assert added == [1, 1, 1, 2 * (4 << 20), 2, 1]

    def test_answers_stay_right_when_requests_preempt_one_another(self, servers, shared_pool, model):
        prompts = [new_prompt(630, seed=f"crowd {n}") for n in range(12)]
        for prompt in prompts[::2]:
            ask_and_wait_for_saves(servers[0], shared_pool, prompt, chunks=2)
        with ThreadPoolExecutor(len(prompts)) as threads:
            answers = list(threads.map(lambda prompt: servers[1].ask(prompt, max_tokens=150), prompts))
        assert servers[1].metric("num_preemptions_total") > 0
        for prompt, answer in zip(prompts, answers, strict=True):
            check(model, prompt, answer)

    def test_a_load_that_fails_is_recomputed(self, servers, shared_pool, model):
        """The lookup must beat the leader's noticing that the nodes are paused, so it gets a few tries."""
        for attempt in range(5):
            prompt = new_prompt(800, seed=f"failed load {attempt}")
            ask_and_wait_for_saves(servers[0], shared_pool, prompt, chunks=3)
            with shared_pool.paused(*shared_pool.names("node")):
                check(model, prompt, servers[1].ask(prompt))
            wait_until_sharing(servers, seed=f"after failed load {attempt}")
            if "Recovered from KV load failure" in servers[1].log.read_text():
                return
        pytest.fail("no load failed")

    @pytest.mark.parametrize("outage", [all_paused, all_stopped])
    def test_an_outage_costs_only_hits(self, servers, shared_pool, model, outage):
        with outage(shared_pool):
            for n in range(5):
                prompt = new_prompt(600, seed=f"{outage.__name__} {n}")
                check(model, prompt, servers[0].ask(prompt))
        wait_until_sharing(servers, seed=f"after {outage.__name__}")


def wait_until_sharing(servers, seed: str) -> None:
    seeds = random.Random(seed)

    def shares():
        prompt = new_prompt(CHUNK + 1, seeds.random())
        servers[0].ask(prompt)
        return servers[1].ask(prompt).cached_tokens == CHUNK

    wait_until(shares, "the servers share state again", timeout=120)


def test_every_immediate_hand_off_from_prefill_to_decode_is_whole(model_folder, tmp_path, shared_pool):
    prefilling = connector(shared_pool.address, wait_for_saves=True) | {"kv_role": "kv_producer"}
    decoding = connector(shared_pool.address) | {"kv_role": "kv_consumer"}
    with running(
        Server(model_folder, tmp_path / "prefill.log", prefilling),
        Server(model_folder, tmp_path / "decode.log", decoding),
    ) as (prefill, decode):

        def hand_off(n: int) -> int:
            prompt = new_prompt(2 * CHUNK + 1, seed=f"hand-off {n}")
            prefill.ask(prompt, max_tokens=1)
            return decode.ask(prompt, max_tokens=2).cached_tokens

        with ThreadPoolExecutor(2) as threads:
            assert list(threads.map(hand_off, range(100))) == [2 * CHUNK] * 100


def test_a_decoder_waits_for_the_saves_of_a_prefill_server_that_has_answered(
    model: torch.nn.Module, model_folder: Path, tmp_path: Path, make_pool: Callable[..., Pool]
) -> None:
    pool = make_pool(meta=1, nodes=1, replicas=1)
    valve = pool.add_valved_node("valved")
    pool.run("drain", pool.names("node")[0])
    settings = connector(pool.address, staging_mib=16, timeout=30)
    with (
        running(
            Server(
                model_folder,
                tmp_path / "prefill.log",
                settings | {"kv_role": "kv_producer"},
                "--dtype=float32",
            ),
            Server(
                model_folder,
                tmp_path / "decode.log",
                settings | {"kv_role": "kv_consumer"},
                "--dtype=float32",
            ),
        ) as (prefill, decode),
        ThreadPoolExecutor(1) as thread,
    ):
        for server in (prefill, decode):
            server.ask(new_prompt(10, seed="a server's first request is slow"))
        valve.hold(sent=64 * KIB)
        prefill.ask(prompt := new_prompt(2 * CHUNK + 1, seed="early"), max_tokens=1)
        valve.wait_until_holding()
        answer = thread.submit(decode.ask, prompt)
        wait_until(lambda: misses_while_written(pool) > 0, "the decoder has found the saves under way")
        valve.release()
        assert answer.result().cached_tokens == 2 * CHUNK
        check(model, prompt, answer.result())


def misses_while_written(pool: Pool) -> float:
    metrics = scrape(pool.servers("meta")[0].http)
    return sum(value for name, value in metrics.items() if "miss" in name and "writing" in name)


def test_the_example_runs():
    command = [sys.executable, Path(example.__file__).with_name("two_vllm_servers.py"), "--tokens", "1030"]
    output = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout
    cold, restored = re.findall(r"(\d+) of 1030 tokens came from the pool; first token (\d+) after", output)
    assert (cold[0], restored[0]) == ("0", "1024")
    assert cold[1] == restored[1]


def test_vllms_own_logging_level_shows_each_requests_key(model_folder, tmp_path, shared_pool):
    server = Server(
        model_folder, tmp_path / "log", connector(shared_pool.address), VLLM_LOGGING_LEVEL="DEBUG"
    )
    with running(server):
        server.ask(new_prompt(CHUNK + 1, "logged"))
    assert len(re.findall(r"the first key of request \S+ is \w+", server.log.read_text())) == 1
    assert VllmKeys.from_log(server.log.read_text()).chunk_tokens == CHUNK
