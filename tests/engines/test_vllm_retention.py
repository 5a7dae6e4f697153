"""What the connector tells the pool beside loads and saves, and what the pool then shows."""

import json
import re
import time
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

import pytest
import tiny_models
from harness import KIB, Pool, save, scrape, wait_until
from kvtarn.engines.vllm._planner import _READ_AHEAD_AFTER_S
from stepped_engine import SteppedEngine
from vllm.v1.kv_hints import KvHintAction, KvHintsEnvelope
from vllm_server import CHUNK, connector, new_prompt


@dataclass
class Tiered:
    """An engine that runs one request at a time, and a pool with SSDs."""

    engine: SteppedEngine
    pool: Pool

    @property
    def namespace(self) -> str:
        return self.engine.scheduler.connector._cache.namespace

    def serve(self, prompt: list[int], **options: Any) -> list[bytes]:
        """Gives the keys of the prompt's objects."""
        self.engine.add(prompt, **options)
        planner = self.engine.scheduler.connector._planner
        (visit,) = planner._visits.values()
        self.engine.idle()
        return [
            key for chunk in range(visit.chunks) for key in visit.names.keys(planner._layout.whole(0, chunk))
        ]

    def kept_for(self, key: bytes) -> str | None:
        said = self.pool.run("explain", "--hex", key.hex(), "--namespace", self.namespace).stdout
        assert "It is published" in said
        return found[1] if (found := re.search(r"kept for another (\S+)\.", said)) else None


@pytest.fixture(scope="module")
def tiered(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Tiered]:
    folder = tmp_path_factory.mktemp("tiered")
    model = tiny_models.save(tiny_models.build("llama"), folder / "model")
    pool = Pool(folder / "pool", meta=1, nodes=2, memory="16MiB", ssd="256MiB")
    try:
        pool.up()
        settings = connector(pool.address, wait_for_saves=True, staging_mib=64)
        with SteppedEngine(model, settings, max_num_seqs=1) as engine:
            yield Tiered(engine, pool)
    finally:
        assert not pool.close()
        pool.delete_disks()


def retain(ttl_s: object, action: str = "cpu.retain", version: str = "1.0") -> KvHintsEnvelope:
    return KvHintsEnvelope(
        "0.1", "hint", [KvHintAction("1", action, version, {"lease_id": "1", "ttl_s": ttl_s})]
    )


def test_the_pool_shows_no_restore_while_the_engine_hits_in_its_own_cache(tiered: Tiered) -> None:
    def shown() -> dict:
        return json.loads(tiered.pool.run("namespaces", "--json", tiered.namespace).stdout)[0]

    prompt = new_prompt(4 * CHUNK + 9, "sticky")
    for _ in range(4):
        tiered.serve(prompt)
    assert shown()["hits"] >= 3 * 4
    tiered.engine.forget()
    assert tiered.engine.ask(prompt).cached_tokens == 4 * CHUNK
    wait_until(lambda: shown()["restores"]["count"], "the worker's report")
    assert (shown()["restores"]["count"], shown()["restores"]["bytes"]) == (1, shown()["bytes"])


def test_a_hint_keeps_what_is_saved_and_what_the_pool_had(tiered: Tiered) -> None:
    prompt = new_prompt(4 * CHUNK + 9, "hinted")
    assert not any(map(tiered.kept_for, tiered.serve(prompt[: 2 * CHUNK + 9])))
    keys = tiered.serve(prompt, kv_hints=retain(1e9))
    wait_until(lambda: all(map(tiered.kept_for, keys)), "the wishes")
    assert all(re.fullmatch(r"1h|(60|5\d)[.\d]*m", tiered.kept_for(key) or "") for key in keys)


@pytest.mark.parametrize(
    "hints",
    [*map(retain, [-1, 0, float("nan"), True, "600"]), retain(600, "cpu.release"), retain(600, version="2")],
)
def test_a_bad_hint_is_skipped_and_the_prompt_is_saved(tiered: Tiered, hints: KvHintsEnvelope) -> None:
    assert not any(map(tiered.kept_for, tiered.serve(new_prompt(CHUNK + 9, hints), kv_hints=hints)))


def test_a_hit_on_ssd_comes_into_memory_while_its_request_queues(tiered: Tiered) -> None:
    engine, client = tiered.engine, tiered.pool.client(namespace=tiered.namespace)
    keys = tiered.serve(prompt := new_prompt(4 * CHUNK + 9, "on SSD"))
    token = engine.ask(prompt).token
    engine.forget()
    meta = tiered.pool["meta-a"].http
    wait_until(lambda: scrape(meta)["kvtarn_meta_leases"] == 0, "the end of the lookups' leases")
    save(tiered.pool.client(namespace="filler"), "key", 150, 512 * KIB)
    wait_until(lambda: not any(client.probe([key]).in_memory for key in keys), "the demotions")

    engine.finish(busy := engine.add(new_prompt(8, "busy"), max_tokens=2000))
    queued = engine.add(prompt)
    engine.wait_for_lookups()
    time.sleep(_READ_AHEAD_AFTER_S)
    engine.step()
    wait_until(lambda: client.probe(keys).in_memory == len(keys), "the promotions")
    assert scrape(meta)['kvtarn_meta_hints_total{kind="read_ahead"}'] > 0
    engine.abort(busy)
    answer = engine.finish(queued)
    assert (answer.cached_tokens, answer.token) == (4 * CHUNK, token)
