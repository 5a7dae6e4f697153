"""Each way of keeping state, and of splitting it among ranks: one real server saves, and another restores."""

import subprocess
import sys
from dataclasses import dataclass

import pytest
import restore_prefix as example
import tiny_models
import vllm
from harness import wait_until
from vllm_server import BLOCK, CHUNK, Answer, Server, agree, connector, new_prompt, plug_in, running

# The tests count the pool's objects, so it must evict none. Together they put over 500 MiB on each node.
NODE_MEMORY = "1GiB"
IS_OLD = vllm.__version__.startswith("0.32.")
TP2 = "--tensor-parallel-size=2"
# On a CPU, vLLM cannot compute latent attention in several steps, and its own RoPE kernel gets it wrong.
MLA = ("--max-num-batched-tokens=2048", '--compilation-config={"custom_ops": ["none"]}')
# On a CPU, vLLM 0.32 forgets the block size that it chose, and then seldom stops where a state can be kept.
BLOCKS = ("--block-size=384",)


@dataclass
class Case:
    model: str
    dtype: str
    groups: int
    objects: int  # That the whole chunks of a prompt of 1,400 tokens make,
    hit: int  # and their tokens.
    first_flags: tuple[str, ...] = ()
    second_flags: tuple[str, ...] = ()

    @property
    def has_tails(self) -> bool:
        return self.model in ("llama", "deepseek_v2")


CASES = {
    # Five chunks, of four heads.
    "llama_from_one_rank_to_two": Case("llama", "float32", 1, 5 * 4, 1280, (), (TP2,)),
    "llama_from_two_ranks_to_one": Case("llama", "bfloat16", 1, 5 * 4, 1280, (TP2,), ()),
    # Of two heads. Each of five groups has only its last window, of one chunk and a half.
    "gemma3": Case("gemma3_text", "float32", 6, (5 + 5 * 2) * 2, 1280),
    # Four ranks, of which each two hold the same head.
    "mistral": Case("mistral", "float32", 1, 5 * 2, 1280, ("--tensor-parallel-size=4",), ()),
    # Three chunks of 384 tokens, and one state for each of three groups.
    "qwen3_next": Case("qwen3_next", "bfloat16", 4, 3 * 2 + 3, 1152, BLOCKS, BLOCKS),
    # Both ranks hold all the state, and it is stored once.
    "deepseek_on_two_ranks": Case("deepseek_v2", "float32", 1, 5, 1280, (*MLA, TP2), (*MLA, TP2)),
    "deepseek_from_one_rank_to_two": Case("deepseek_v2", "float32", 1, 5, 1280, MLA, (*MLA, TP2)),
}


@dataclass
class Fleet:
    case: Case
    first: Server
    second: Server
    damage: object

    def afresh(self, prompt: list[int], salt: str = "computed afresh") -> Answer:
        answer = self.second.ask(prompt, cache_salt=salt)
        assert answer.cached_tokens == 0
        return answer

    def tail(self, tokens: int) -> int:
        """How many of these are in whole blocks after the last whole chunk, and are saved."""
        block = self.first.block_tokens()
        return tokens % CHUNK // block * block if self.case.has_tails else 0

    def agree(self, one: Answer, other: Answer) -> bool:
        """To within rounding. In bfloat16 that may change a token, and then nothing after it compares."""
        if self.case.dtype == "float32":
            return one.tokens == other.tokens and one.logprobs == pytest.approx(other.logprobs, abs=2e-3)
        same = next((n for n, token in enumerate(one.tokens) if token != other.tokens[n]), len(one.tokens))
        return same > 0 and one.logprobs[: same + 1] == pytest.approx(other.logprobs[: same + 1], abs=0.1)


@pytest.fixture(scope="class", params=CASES)
def fleet(request, tmp_path_factory, shared_pool):
    case, folder = CASES[request.param], tmp_path_factory.mktemp(request.param)
    model = example.small_llama() if case.model == "llama" else tiny_models.build(case.model)
    tiny_models.save(model, folder / "model")
    (damage := folder / "damage").write_text("")
    saving = connector(shared_pool.address, "damaging_connector", wait_for_saves=True)
    loading = connector(shared_pool.address, wait_for_saves=True)
    dtype = f"--dtype={case.dtype}"
    with running(
        Server(
            folder / "model", folder / "1.log", saving, dtype, *case.first_flags, DAMAGED_GROUP=str(damage)
        ),
        Server(folder / "model", folder / "2.log", loading, dtype, *case.second_flags),
    ) as servers:
        yield Fleet(case, *servers, damage)


class TestEachModel:
    def test_a_second_server_restores_and_answers_as_it_would_have(self, fleet, shared_pool):
        prompt, before = new_prompt(1400, seed="restore"), shared_pool.status()["objects"]
        fleet.first.ask(prompt)
        tail_blocks = fleet.tail(1400) // fleet.first.block_tokens()
        objects = fleet.case.objects + tail_blocks * fleet.case.objects // (1400 // CHUNK)
        assert shared_pool.status()["objects"] == before + objects
        assert fleet.first.metric("kvtarn_saved_objects_total") == objects
        restored = fleet.second.ask(prompt)
        assert restored.cached_tokens == fleet.case.hit + fleet.tail(1400)
        assert fleet.agree(restored, fleet.afresh(prompt))

    def test_a_hit_ends_with_the_last_whole_block_unless_it_needs_a_checkpoint(self, fleet: Fleet) -> None:
        """The second turn continues the first one's tail, and the third fills its chunk."""
        prompt = new_prompt(1400, seed="tails")
        for length, server, hit in [
            (905, fleet.first, 0),
            (1010, fleet.second, 896),
            (1400, fleet.first, 896),
        ]:
            answer = server.ask(prompt[:length])
            if fleet.case.has_tails:
                assert hit <= answer.cached_tokens < hit + BLOCK
            assert fleet.agree(answer, fleet.afresh(prompt[:length], salt=f"afresh {length}"))

    def test_damage_to_any_group_changes_the_tokens(self, fleet):
        for group in range(fleet.case.groups):
            prompt = new_prompt(fleet.case.hit + 2, seed=f"damage {group}")
            fleet.damage.write_text(str(group))
            fleet.first.ask(prompt)
            fleet.damage.write_text("")
            restored, computed = fleet.second.ask(prompt), fleet.afresh(prompt)
            assert restored.cached_tokens == fleet.case.hit
            assert restored.tokens != computed.tokens and not fleet.agree(restored, computed), group

    def test_a_conversation_moves_to_and_fro(self, fleet):
        prompt, hits = new_prompt(2000, seed="turns"), []
        for length, server in [
            (500, fleet.first),
            (1000, fleet.second),
            (1537, fleet.first),
            (2000, fleet.second),
        ]:
            answer = server.ask(prompt[:length])
            hits.append(answer.cached_tokens)
        assert hits[0] == 0 and hits[1] >= CHUNK and hits[2:] == [768 + fleet.tail(1000), 1536]
        assert fleet.agree(answer, fleet.afresh(prompt))

    def test_an_answer_is_restored_unless_the_model_is_recurrent(self, fleet):
        history = new_prompt(3 * CHUNK - 20, seed="answer")
        history += fleet.first.ask(history, max_tokens=200).tokens + new_prompt(9, seed="next turn")
        fleet.first.wait_for_saves()
        restored = fleet.second.ask(history)
        hit = 3 * CHUNK + fleet.tail(3 * CHUNK + 179)  # An answer's last token has no state.
        assert restored.cached_tokens == (384 if fleet.case.model == "qwen3_next" else hit)
        assert fleet.agree(restored, fleet.afresh(history))

    def test_a_shared_prefix_hits_once_two_prompts_have_shown_where_it_ends(self, fleet):
        first, second, third = (new_prompt(800, "system") + new_prompt(700, f"user {n}") for n in range(3))
        fleet.first.ask(first)
        fleet.first.ask(second)
        restored = fleet.second.ask(third)
        assert restored.cached_tokens == 768
        assert fleet.agree(restored, fleet.afresh(third))

    def test_a_load_that_fails_is_recomputed(self, fleet, shared_pool):
        """The lookup must beat the leader's noticing that the nodes are paused, so it gets a few tries."""
        for attempt in range(5):
            prompt = new_prompt(1400, seed=f"failed load {attempt}")
            fleet.first.ask(prompt)
            with shared_pool.paused(*shared_pool.names("node")):
                answer = fleet.second.ask(prompt)
            shared_pool.wait_healthy()
            assert fleet.agree(answer, fleet.afresh(prompt))
            if fleet.second.metric("kvtarn_loads_total") > fleet.second.metric("kvtarn_loads_total", "whole"):
                return
        pytest.fail("no load failed")


def test_two_ranks_in_bfloat16_answer_bit_for_bit_as_from_their_own_cache(tmp_path, shared_pool):
    folder = tiny_models.save(example.small_llama(), tmp_path / "model")
    settings = connector(shared_pool.address, wait_for_saves=True)
    with running(
        *(Server(folder, tmp_path / f"{n}.log", settings, "--dtype=bfloat16", TP2) for n in (1, 2))
    ) as (first, second):
        prompt = new_prompt(800, seed="ranks")
        first.ask(prompt)
        kept_in_place, restored = first.ask(prompt), second.ask(prompt)
    assert restored.cached_tokens == 3 * CHUNK
    assert restored == kept_in_place


@pytest.mark.parametrize("model", ["gemma3_text", "qwen3_next"])
def test_a_hybrid_model_keeps_all_its_own_cache(model, tmp_path, shared_pool):
    folder = tiny_models.save(tiny_models.build(model), tmp_path / "model")
    flags = BLOCKS if model == "qwen3_next" else ()
    with running(
        Server(folder, tmp_path / "with.log", connector(shared_pool.address), *flags),
        Server(folder, tmp_path / "without.log", None, *flags),
    ) as (connected, alone):
        assert connected.cache_tokens() == alone.cache_tokens()


def test_a_recurrent_state_from_inside_a_block_is_not_built_upon(tmp_path, shared_pool):
    """Without BLOCKS, on 0.32, a step ends at 640, and vLLM caches its state as that at 768."""
    folder = tiny_models.save(tiny_models.build("qwen3_next"), tmp_path / "model")
    flags = "--dtype=bfloat16", "--enable-prefix-caching", "--num-gpu-blocks-override=100"
    settings, let_in = connector(shared_pool.address), plug_in("steps_inside_blocks", tmp_path)
    with running(Server(folder, tmp_path / "log", settings, *flags, **let_in)) as (server,):
        turns, before = new_prompt(4 * 384 + 9, "two turns"), shared_pool.status()["objects"]
        server.ask(turns[:1000])
        server.ask(turns)
        wait_until(lambda: shared_pool.status()["objects"] >= before + 4 * 2 + 3, "the prompt is saved")
        server.forget()
        answer = server.ask(turns)
        assert answer.cached_tokens == 4 * 384
        assert agree(answer, server.ask(turns, cache_salt="computed afresh"))


def test_a_pipeline_does_not_build_upon_such_a_state_either(tmp_path, shared_pool):
    """On 0.32 its next step would put that state back into vLLM's cache. So that is refused."""
    folder = tiny_models.save(tiny_models.build("qwen3_next", num_hidden_layers=8), tmp_path / "model")
    flags = "--dtype=bfloat16", "--enable-prefix-caching", "--num-gpu-blocks-override=100"
    settings = connector(shared_pool.address)
    with Server(folder, tmp_path / "log", settings, *flags, "--pipeline-parallel-size=2") as server:
        if not server.starts():
            assert IS_OLD and "add --block-size 384" in server.log.read_text()
            return
        if IS_OLD:  # On a CPU it skips the warm-up, in which a stage makes its buffers.
            server.post("/collective_rpc", method="execute_dummy_batch")
        turns = new_prompt(4 * 384 + 9, "two turns in a pipeline")
        server.ask(turns[:1000])
        assert agree(server.ask(turns), server.ask(turns, cache_salt="computed afresh"))


def test_longrope_servers_of_different_lengths_share_nothing(tmp_path, shared_pool):
    folder, settings = (
        tiny_models.save(tiny_models.build("phi3"), tmp_path / "model"),
        connector(shared_pool.address),
    )
    with running(
        Server(folder, tmp_path / "short.log", settings, "--max-model-len=1024"),
        Server(folder, tmp_path / "long.log", settings, "--max-num-seqs=7"),
    ) as (short, long):
        prompt, before = new_prompt(800, seed="longrope"), shared_pool.status()["objects"]
        short.ask(prompt)
        wait_until(lambda: shared_pool.status()["objects"] == before + 3 * 2, "the prompt is saved")
        answer = long.ask(prompt)
        assert answer.tokens == long.ask(prompt, cache_salt="computed afresh").tokens
        assert answer.cached_tokens == 0
    diff = subprocess.run(
        [sys.executable, "-m", "kvtarn.engines", "diff", short.log, long.log], capture_output=True, text=True
    )
    assert [line for line in diff.stdout.splitlines() if line[0] != " "] == ["model_config.max_model_len"]


@pytest.mark.parametrize(
    ("model", "flags", "policy", "message"),
    [
        ("qwen3_next", ["--no-enable-prefix-caching"], "recompute", "add --enable-prefix-caching"),
        *[("qwen3_next", ["--enable-prefix-caching"], "recompute", "add --block-size 384")] * IS_OLD,
        ("mistral", [], "fail", 'add "kv_load_failure_policy": "recompute"'),
    ],
)
def test_what_cannot_work_is_refused_at_start_up(model, flags, policy, message, tmp_path, shared_pool):
    folder = tiny_models.save(tiny_models.build(model), tmp_path / "model")
    with Server(folder, tmp_path / "log", connector(shared_pool.address, policy=policy), *flags) as server:
        assert server.process.wait(timeout=600) != 0
    assert message in server.log.read_text()
