"""What a real server tells a router and an operator: KV events, a line for each request, and a trace."""

import json
import re
import uuid
from collections.abc import Callable
from pathlib import Path
from typing import Any

import msgspec
import tiny_models
import zmq
from harness import MIB, Pool, wait_until
from kvtarn.engines.keys import VllmKeys
from vllm_server import BLOCK, CHUNK, Server, agree, connector, new_prompt, running


class Subscriber:
    """It decodes the frames as a router does, without vLLM's classes."""

    def __init__(self, address: str) -> None:
        self._socket = zmq.Context.instance().socket(zmq.SUB)
        self._socket.subscribe(b"kv@pod@model")
        self._socket.connect(address)
        self._near: dict[int, tuple[Any, ...]] = {}
        self.own: dict[int, tuple[Any, ...]] = {}  # Every block that vLLM has told of itself.

    def near(self) -> dict[int, tuple[Any, ...]]:
        while self._socket.poll(0):
            _, _, payload = self._socket.recv_multipart()
            for event in msgspec.msgpack.decode(payload)[1]:
                self._hear(event)
        return self._near

    def _hear(self, event: dict[str, Any]) -> None:
        is_near = event.get("medium") == "CPU"
        if event["type"] == "BlockRemoved" and is_near:
            for block in event["block_hashes"]:
                del self._near[block]
        elif event["type"] == "BlockStored":
            parent, size = event["parent_block_hash"], event["block_size"]
            assert event.get("locality") != "REMOTE"
            assert len(event["token_ids"]) == size * len(event["block_hashes"])
            for n, block in enumerate(event["block_hashes"]):
                assert not is_near or (block not in self._near and (parent is None or parent in self._near))
                tokens, extra = event["token_ids"][n * size : (n + 1) * size], event["extra_keys"][n]
                facts = parent, tokens, extra, event["group_idx"], event["kv_cache_spec_kind"]
                (self._near if is_near else self.own)[block], parent = facts, block


def test_a_router_follows_the_near_copies_and_the_log_explains_each_request(
    tmp_path: Path, make_pool: Callable[..., Pool]
) -> None:
    pool = make_pool(meta=1, nodes=3, memory="64MiB", near_copies=True)
    folder, trace = tiny_models.save(tiny_models.build("llama"), tmp_path / "model"), tmp_path / "trace"
    settings = connector(pool.address, staging_mib=64, local_node="store-a", trace_file=str(trace))
    address = f"ipc://@kvtarn-events-{uuid.uuid4().hex}"
    events = {"enable_kv_cache_events": True, "endpoint": address, "topic": "kv@pod@model"}
    router = Subscriber(address)
    server = Server(
        folder, tmp_path / "log", settings, "--dtype=float32", "--kv-events-config", json.dumps(events)
    )

    def line_of(name: str) -> str:
        pattern = rf"kvtarn: request cmpl-{name}-\S+: (.*)"
        (line,) = wait_until(lambda: re.findall(pattern, server.log.read_text()), "its line")
        return str(line)

    def await_near(chunks: int) -> None:
        wait_until(lambda: len(router.near()) == chunks * CHUNK // BLOCK, f"{chunks} chunks to be near")
        assert router.near().items() <= router.own.items()

    with running(server):
        # A worker's client meets its node in the first step, and keeps no near copy until then.
        server.ask(new_prompt(9, "short"))
        prompt = new_prompt(5 * CHUNK + 9, "long")
        first = server.ask(prompt[: 3 * CHUNK + 9], cache_salt="salt", request_id="first")
        assert "0 in vLLM's cache, 0 more in the pool, stopped by miss; lookup" in line_of("first")
        await_near(3)
        server.ask(prompt, cache_salt="salt")
        await_near(5)

        server.forget()
        server.ask(new_prompt(9, "vLLM publishes that only with a step"))
        await_near(0)
        again = server.ask(prompt[: 3 * CHUNK + 9], cache_salt="salt", request_id="again")
        assert agree(first, again) and again.cached_tokens == 3 * CHUNK
        assert re.search(r"768 more in the pool; lookup .*; load .* \(.*near \S+ ms for", line_of("again"))
        await_near(3)

        # The server is idle from here on.
        keys = VllmKeys.from_log(server.log.read_text())
        other = pool.client(namespace=keys.namespace, local_node="store-a")
        chunk_bytes = sum(len(other.get(key)) for key in keys.of_prompt(prompt, "salt")[0])
        assert other.remove(keys.of_prompt(prompt, "salt")[2][0])
        await_near(2)
        for number in range(1000):
            other.put(f"pushes them out {number}", bytes(MIB))
            if not other.probe(keys.of_prompt(prompt, "salt")[0], near=True).found[0]:
                break
        await_near(0)
        print(line_of("first"), line_of("again"), sep="\n")

    lines = [json.loads(line) for line in trace.read_text().splitlines()]
    assert [len(line["hash_ids"]) for line in lines] == [3, 5, 3]
    assert lines[0]["hash_ids"] == lines[1]["hash_ids"][:3] == lines[2]["hash_ids"]
    assert lines[0]["chunk_bytes"] == chunk_bytes


def test_blocks_that_two_chunks_share_stay_announced_until_both_are_gone(
    tmp_path: Path, make_pool: Callable[..., Pool]
) -> None:
    """The prompts part inside their second chunk, as they do after most system prompts."""
    pool = make_pool(meta=1, nodes=3, memory="64MiB", near_copies=True)
    folder = tiny_models.save(tiny_models.build("llama"), tmp_path / "model")
    settings = connector(pool.address, staging_mib=64, local_node="store-a")
    address = f"ipc://@kvtarn-events-{uuid.uuid4().hex}"
    events = json.dumps({"enable_kv_cache_events": True, "endpoint": address, "topic": "kv@pod@model"})
    router = Subscriber(address)
    server = Server(folder, tmp_path / "log", settings, "--dtype=float32", "--kv-events-config", events)

    def await_near(tokens: int) -> None:
        wait_until(lambda: len(router.near()) == tokens // BLOCK, f"{tokens} tokens to be near")
        assert all(parent is None or parent in router.near() for parent, *_ in list(router.near().values()))

    with running(server):
        server.ask(new_prompt(9, "short"))
        prompts = [new_prompt(CHUNK + BLOCK, "system") + new_prompt(CHUNK + BLOCK + 9, n) for n in range(2)]
        for prompt, tokens in zip(prompts, (3 * CHUNK, 4 * CHUNK + BLOCK), strict=True):
            server.ask(prompt)
            await_near(tokens)
        keys = VllmKeys.from_log(server.log.read_text())
        other = pool.client(namespace=keys.namespace)
        for prompt, tokens in zip(prompts, (3 * CHUNK, CHUNK), strict=True):
            assert other.remove(keys.of_prompt(prompt)[1][0])
            await_near(tokens)
