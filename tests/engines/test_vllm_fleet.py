"""A fleet computes little twice. Answers are compared with those of a server that has no connector."""

import itertools
import json
import random
import shutil
import subprocess
import sys
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import conversations
import pytest
import stress
import tiny_models
import vllm
from harness import Pool, scrape, wait_until
from kvtarn.engines._search import FRESH_S
from stepped_engine import SteppedEngine
from test_vllm_accepted import NGRAM
from vllm_server import (
    AS_ON_A_GPU,
    BLOCK,
    CHUNK,
    Answer,
    Server,
    agree,
    connector,
    new_prompt,
    plug_in,
    running,
)

IS_OLD = vllm.__version__.startswith("0.32.")
HEADS = 2
LOOKUPS = "kvtarn_meta_lookup_hits_total", "kvtarn_meta_lookup_misses_total"


@dataclass
class Trio:
    """The first two differ in all that does not change the state. On vLLM 0.32 the second speculates."""

    folder: Path
    pool: Pool
    first: Server
    second: Server
    plain: Server

    def save(
        self, server: Server, prompt: list[int], chunks: int, length: int = 6, **options: object
    ) -> Answer:
        objects = self.pool.status()["objects"] + chunks * HEADS
        answer = server.ask(prompt, length, **options)
        self.wait_for_objects(objects)
        return answer

    def wait_for_objects(self, count: int) -> None:
        wait_until(lambda: self.pool.status()["objects"] == count, f"the pool has {count} objects")

    def stepped(self, **options: object) -> SteppedEngine:
        return SteppedEngine(
            self.folder / "model", settings(self.pool), 1, served_model_name="llama", **options
        )


def settings(pool: Pool, module: str = "kvtarn.engines.vllm") -> dict[str, object]:
    return connector(pool.address, module, harmless=["model"], staging_mib=64)


@pytest.fixture(scope="class")
def trio(tmp_path_factory: pytest.TempPathFactory, shared_pool: Pool) -> Iterator[Trio]:
    folder = tmp_path_factory.mktemp("fleet")
    model = tiny_models.save(tiny_models.build("llama"), folder / "model")
    (fault := folder / "fault").write_text("")
    flags = ["--dtype=float32", "--served-model-name=llama", "--num-gpu-blocks-override=33"]
    first = ["--all2all-backend=deepep_high_throughput", "--scheduling-policy=priority"]
    first += [f"--long-prefill-token-threshold={CHUNK}", "--async-scheduling"]
    second = ["--all2all-backend=deepep_low_latency", *[f"--speculative-config={json.dumps(NGRAM)}"] * IS_OLD]
    ours, variables = settings(shared_pool, "faulty_connector"), AS_ON_A_GPU | {"FAULT": str(fault)}
    with running(
        Server(
            model, folder / "first.log", ours, *flags, *first, **variables, **plug_in("async_on_cpu", folder)
        ),
        Server(
            shutil.copytree(model, folder / "copy"), folder / "second.log", ours, *flags, *second, **variables
        ),
        Server(model, folder / "plain.log", None, *flags, **AS_ON_A_GPU),
    ) as servers:
        yield Trio(folder, shared_pool, *servers)


class TestThreeServers:
    def test_servers_with_the_same_state_have_the_same_namespace(self, trio: Trio) -> None:
        command = [sys.executable, "-m", "kvtarn.engines", "diff", str(trio.first.log), str(trio.second.log)]
        diff = subprocess.run(command, capture_output=True, text=True)
        assert diff.returncode == 0, diff.stdout

    @pytest.mark.parametrize("past_the_chunk", [0, 1, 2, 3, 40])
    def test_a_next_turn_restores_the_answer_and_no_rejected_draft(
        self, trio: Trio, past_the_chunk: int
    ) -> None:
        """With four words, drafts are often right and often wrong. An answer's last token has no state."""
        for saver, loader in [(trio.first, trio.second), (trio.second, trio.first)]:
            words, hit = [5, 6, 7, 8], 2 * CHUNK if past_the_chunk else CHUNK + BLOCK
            history = random.Random(f"{saver.log.name} {past_the_chunk}").choices(words, k=CHUNK - 9)
            length = 2 * CHUNK + past_the_chunk - len(history)
            allowed = words if IS_OLD else None  # The kernels of 0.32 cannot do this for a later version.
            objects = trio.pool.status()["objects"]
            history += trio.save(saver, history, 2, length, allowed_token_ids=allowed).tokens
            restored = loader.ask(prompt := history + new_prompt(3, "next turn"))
            assert restored.cached_tokens == hit and agree(restored, trio.plain.ask(prompt))
            trio.wait_for_objects(objects + (2 if past_the_chunk else 3) * HEADS)
        guessed, taken = (
            trio.second.metric(f"spec_decode_num_{x}_tokens_total") for x in ("draft", "accepted")
        )
        assert 0 < taken < guessed or not IS_OLD

    @pytest.mark.parametrize("past_the_block", [0, 1, 2, 3])
    def test_a_tail_has_the_answer_and_no_rejected_draft(self, trio: Trio, past_the_block: int) -> None:
        for saver, loader in [(trio.first, trio.second), (trio.second, trio.first)]:
            words, blocks = [5, 6, 7, 8], 1 if past_the_block else 0
            history = random.Random(f"tail {saver.log.name} {past_the_block}").choices(words, k=CHUNK + 9)
            length, allowed = BLOCK - 9 + past_the_block, words if IS_OLD else None
            objects = trio.pool.status()["objects"]
            history += trio.save(saver, history, 1 + blocks, length, allowed_token_ids=allowed).tokens
            restored = loader.ask(prompt := history + new_prompt(3, "next turn"))
            assert restored.cached_tokens == CHUNK + blocks * BLOCK and agree(
                restored, trio.plain.ask(prompt)
            )
            trio.wait_for_objects(objects + 2 * HEADS)  # If the saver had no such block, the loader has now.

    def test_answers_can_be_left_unsaved(self, trio: Trio) -> None:
        objects = trio.pool.status()["objects"]
        prompts_only = connector(trio.pool.address, save_answers=False, wait_for_saves=True, staging_mib=64)
        with SteppedEngine(trio.folder / "model", prompts_only) as engine:
            engine.add(new_prompt(2 * CHUNK - 3, "unsaved"), max_tokens=9)
            engine.idle()
            engine.ask(new_prompt(CHUNK, "its save comes after any of the answer"))
        # A chunk and the prompt's tail, and the second prompt.
        assert trio.pool.status()["objects"] == objects + 3 * HEADS

    def test_a_chunk_costs_one_lookup_and_then_one_for_each_object_that_is_loaded(self, trio: Trio) -> None:
        def lookups() -> float:
            (meta,) = trio.pool.servers("meta")
            return sum(count for series, count in scrape(meta.http).items() if series.startswith(LOOKUPS))

        prompt, before = new_prompt(6 * CHUNK + 9, "lookups"), lookups()
        trio.save(trio.first, prompt, chunks=6)
        # One more if the request had to wait, and asked for its first chunk again.
        assert lookups() - before in (6, 7)
        for server, each in [(trio.first, 1), (trio.second, 1 + HEADS)]:
            before = lookups()
            assert server.ask(prompt).cached_tokens == 6 * CHUNK
            assert lookups() - before == 6 * each

    def test_a_queued_request_sees_what_was_saved_while_it_waited(self, trio: Trio) -> None:
        document = new_prompt(4 * CHUNK, "queued")
        with trio.stepped(max_num_seqs=1) as engine:
            engine.finish(busy := engine.add(new_prompt(8, "busy"), max_tokens=2000))
            queued = engine.add(prompt := document + new_prompt(20, "a question"))
            engine.step()
            time.sleep(FRESH_S)
            trio.save(trio.first, document + new_prompt(20, "another"), chunks=4)
            engine.abort(busy)
            answer = engine.finish(queued)
        assert (answer.cached_tokens, answer.token) == (4 * CHUNK, trio.plain.ask(prompt).tokens[0])

    @pytest.mark.skipif(IS_OLD, reason="vLLM 0.32 asks no connector while its batch is full")
    def test_a_load_ends_while_the_batch_is_full(self, trio: Trio) -> None:
        trio.save(trio.first, prompt := new_prompt(4 * CHUNK + 9, "full batch"), chunks=4)
        with trio.stepped(max_num_seqs=1, max_num_inflight_kv_loads=4) as engine:
            engine.finish(busy := engine.add(new_prompt(8, "busy"), max_tokens=2000))
            queued = engine.add(prompt)
            while not engine.scheduler.connector._planner.loaded_and_waiting():
                engine.step()
                assert engine.scheduler.running, "the batch has ended first"
            engine.abort(busy)
            answer = engine.finish(queued)
        assert (answer.cached_tokens, answer.token) == (4 * CHUNK, trio.plain.ask(prompt).tokens[0])

    def test_a_request_that_is_taken_out_of_a_step_saves_nothing_uncomputed(self, trio: Trio) -> None:
        """In the fifth step the long prompt takes the last two blocks, and the urgent one then needs one."""
        prompt, objects = new_prompt(6 * CHUNK + 9, "preempted"), trio.pool.status()["objects"]
        options = {"long_prefill_token_threshold": CHUNK, "num_gpu_blocks_override": 17}
        with trio.stepped(scheduling_policy="priority", **options) as engine:
            engine.add(new_prompt(8, "alone, a prompt is computed in one step"))
            long = engine.add(prompt, priority=1)
            engine.wait_for_lookups()
            engine.step()
            urgent = engine.add(new_prompt(3 * CHUNK + 9, "urgent"))
            engine.wait_for_lookups()
            engine.finish(urgent)
            assert [request.num_preemptions for request in engine.scheduler.requests.values()] == [1]
            token = engine.finish(long).token
            wait_until(lambda: trio.pool.status()["objects"] == objects + 9 * HEADS, "both are saved")
        restored, computed = trio.second.ask(prompt), trio.plain.ask(prompt)
        assert (
            restored.cached_tokens == 6 * CHUNK and agree(restored, computed) and token == computed.tokens[0]
        )

    def test_a_crowd_with_priorities_speculation_hang_ups_and_failed_loads(self, trio: Trio) -> None:
        def ask(server: Server, prompt: list[int], max_tokens: int) -> Answer:
            return server.ask(prompt, max_tokens, priority=prompt[-1] % 5 if server is trio.first else 0)

        (trio.folder / "fault").write_text("some loads fail")
        stress.crowd(tiny_models.build("llama"), [trio.first, trio.second], "priorities", ask, users=14)
        for server in (trio.first, trio.second):
            assert server.metric("num_preemptions_total") > 0
            assert server.metric("kvtarn_loads_total", "miss") > 0


def test_a_pretrained_model_chats_through_a_fleet_as_on_one_server(tmp_path: Path, shared_pool: Pool) -> None:
    chat = conversations.chat("why the sky is blue")
    chat.messages, chat.longest_answer, chunk = chat.messages[:5], 90, 128
    with conversations.sticky_and_fleet(tmp_path, shared_pool.address, chunk) as servers:
        sticky, fleet = (conversations.converse(chat, some) for some in (servers[:1], servers[1:]))
    assert [turn.answer for turn in fleet] == [turn.answer for turn in sticky]
    # An answer's text may come back as other tokens than were generated, and then no cache has it.
    assert [turn.cached_tokens for turn in fleet] == [
        turn.cached_tokens if turn.cached_tokens >= chunk else 0 for turn in sticky
    ]
    assert any(turn.cached_tokens % chunk for turn in fleet)
    assert any(turn.cached_tokens > earlier.prompt_tokens for earlier, turn in itertools.pairwise(fleet))
