"""Ranks that hold the same state: what crosses their server's link, and what a fault in one of them costs."""

from dataclasses import dataclass
from pathlib import Path

import pytest
import requests
import stress
import tiny_models
import torch
from test_vllm_models import MLA
from vllm_server import CHUNK, Server, agree, connector, new_prompt, running

CHUNKS = 5


@dataclass
class Case:
    model: str
    ranks: int
    shares: int  # How many different parts of the state the ranks hold.
    token_bytes: int
    flags: tuple[str, ...] = ()


CASES = {
    "latent_attention_on_eight_ranks": Case("deepseek_v2", 8, 1, 2 * 576 * 4, MLA),
    "two_heads_on_four_ranks": Case("llama", 4, 2, 3 * 2 * 128 * 4),
}


@dataclass
class Fleet:
    case: Case
    model: torch.nn.Module
    server: Server
    fault: Path

    def saved(self, seed: str):
        """A prompt that only the pool has, and the answer that the server computed."""
        self.fault.write_text("")
        computed = self.server.ask(prompt := new_prompt(CHUNKS * CHUNK + 20, seed))
        self.server.forget()
        return prompt, computed


@pytest.fixture(scope="class", params=CASES)
def fleet(request, tmp_path_factory, shared_pool):
    case, folder = CASES[request.param], tmp_path_factory.mktemp(request.param)
    heads = {"num_attention_heads": 8, "num_key_value_heads": 8} if case.ranks == 8 else {}
    tiny_models.save(model := tiny_models.build(case.model, **heads), folder / "model")
    (fault := folder / "fault").write_text("")
    settings = connector(shared_pool.address, "faulty_connector", wait_for_saves=True, staging_mib=16)
    flags = ("--dtype=float32", f"--tensor-parallel-size={case.ranks}", *case.flags)
    cache = f"--kv-cache-memory-bytes={4200 * case.token_bytes // case.shares}"
    with running(Server(folder / "model", folder / "log", settings, *flags, cache, FAULT=str(fault))) as (
        one,
    ):
        yield Fleet(case, model, one, fault)


class TestSharedState:
    def test_it_crosses_the_link_once_and_is_looked_up_once(self, fleet, shared_pool):
        fleet.server.ask(fleet.saved("makes the connections")[0])
        prompt, computed = fleet.saved("once")
        sent, lookups = shared_pool.total("payload_bytes_sent"), shared_pool.lookups()
        restored = fleet.server.ask(prompt)
        assert restored.cached_tokens == CHUNKS * CHUNK and agree(restored, computed)
        assert shared_pool.total("payload_bytes_sent") - sent <= 1.1 * CHUNKS * CHUNK * fleet.case.token_bytes
        assert shared_pool.lookups() - lookups == CHUNKS * fleet.case.shares

    @pytest.mark.parametrize("fault", ["the fetch fails", "the fetch pauses", "the rank pauses"])
    def test_a_fault_in_the_rank_that_fetches_changes_no_token(self, fleet, fault):
        prompt, computed = fleet.saved(fault)
        fleet.fault.write_text(fault)
        restored = fleet.server.ask(prompt)
        assert fleet.fault.read_text() == "struck"
        assert agree(restored, computed)
        assert fault == "the fetch fails" or restored.cached_tokens == CHUNKS * CHUNK

    def test_answers_stay_right_in_a_crowd_that_hangs_up_while_loads_fail(self, fleet):
        server, failed = fleet.server, fleet.server.metric("kvtarn_loads_total", "miss")
        whole = server.metric("kvtarn_loads_total", "whole")
        fleet.fault.write_text("some loads fail")
        stress.crowd(fleet.model, [server], "ranks")
        assert server.metric("num_preemptions_total") > 0
        assert server.metric("kvtarn_loads_total", "miss") > failed
        assert server.metric("kvtarn_loads_total", "whole") > whole

    def test_the_death_of_the_rank_that_fetches_fails_the_request(self, fleet):
        """vLLM does not outlive any of its ranks, so this comes last."""
        prompt, _ = fleet.saved("death")
        fleet.fault.write_text("the rank dies")
        request = {"prompt": prompt, "max_tokens": 1}
        assert (
            requests.post(f"{fleet.server.url}/v1/completions", json=request, timeout=300).status_code == 500
        )
        assert fleet.fault.read_text() == "struck"
