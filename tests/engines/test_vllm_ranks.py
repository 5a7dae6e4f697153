"""Ranks that hold the same state, of which each saves a part and loads the whole."""

from dataclasses import dataclass
from pathlib import Path

import pytest
import stress
import tiny_models
import torch
from harness import Pool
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

    def hit(self, prompt: list[int]) -> int:
        block = self.server.block_tokens()
        return (len(prompt) - 1) // block * block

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
    def test_a_restored_prompt_is_answered_as_it_was_when_computed(self, fleet):
        prompt, computed = fleet.saved("once")
        restored = fleet.server.ask(prompt)
        assert restored.cached_tokens == fleet.hit(prompt) and agree(restored, computed)

    def test_the_pool_sends_a_prompt_once_for_all_ranks(self, fleet: Fleet, shared_pool: Pool) -> None:
        prompt, _ = fleet.saved("sent once")
        before = shared_pool.total("payload_bytes_sent")
        assert fleet.server.ask(prompt).cached_tokens == fleet.hit(prompt)
        sent = shared_pool.total("payload_bytes_sent") - before
        assert 1 <= sent / (fleet.hit(prompt) * fleet.case.token_bytes) <= 1.1

    def test_answers_stay_right_in_a_crowd_that_hangs_up_while_loads_fail(self, fleet):
        server, failed = fleet.server, fleet.server.metric("kvtarn_loads_total", "miss")
        whole = server.metric("kvtarn_loads_total", "whole")
        fleet.fault.write_text("some loads fail")
        stress.crowd(fleet.model, [server], "ranks")
        assert server.metric("num_preemptions_total") > 0
        assert server.metric("kvtarn_loads_total", "miss") > failed
        assert server.metric("kvtarn_loads_total", "whole") > whole
