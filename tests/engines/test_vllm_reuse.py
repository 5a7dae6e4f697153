"""What a request or a model brings that decides its state. Answers are compared with a server's that has no
connector."""

import base64
import contextlib
import io
import re
from pathlib import Path

import pytest
import tiny_models
import torch
import vllm
from vllm_server import CHUNK, Answer, Server, agree, connector, new_prompt, running

ONE_STEP = ("--dtype=float32", "--max-num-batched-tokens=2048")
POOLING = (*ONE_STEP, "--runner=pooling", "--convert=embed")


def settings(pool, **more) -> dict:
    return connector(pool.address, wait_for_saves=True, staging_mib=64, **more)


def three(model: Path, settings: dict, *flags: str, **variables: str):
    """Two servers that share the pool, and one without the connector."""
    kinds = {"first": settings, "second": settings, "plain": None}
    logs = model.parent
    return running(*(Server(model, logs / f"{n}.log", kinds[n], *flags, **variables) for n in kinds))


def embed(server: Server, prompt: list[int]) -> list[float]:
    return server.post("/v1/embeddings", input=prompt).json()["data"][0]["embedding"]


@pytest.fixture
def llama(tmp_path):
    return tiny_models.save(tiny_models.build("llama"), tmp_path / "model")


@pytest.fixture(scope="class")
def trio(tmp_path_factory, shared_pool):
    model = tiny_models.save_llava(tmp_path_factory.mktemp("llava") / "model")
    vouching = settings(shared_pool, harmless=["request.vouched_for"])
    with three(model, vouching, "--dtype=float32", "--trust-request-mm-kwargs") as servers:
        yield servers


def test_without_the_plug_in_no_image_is_shared(tmp_path, make_pool):
    pool, model = make_pool(meta=1, nodes=2), tiny_models.save_llava(tmp_path / "model")
    with running(Server(model, tmp_path / "log", settings(pool), VLLM_PLUGINS="")) as (server,):
        server.see("red")
        server.see("blue", uuid="contents:blue")
        assert pool.status()["objects"] == 0
        server.ask(list(range(600)))
        assert pool.status()["objects"] > 0


class TestWhatKeysCover:
    def test_images(self, trio):
        first, second, plain = trio
        red = first.see("red")
        blue = second.see("blue")
        assert blue.cached_tokens == 0 and agree(blue, plain.see("blue")) and not agree(blue, red)
        restored = second.see("red")
        assert restored.cached_tokens == 3 * CHUNK and agree(restored, plain.see("red"))

    def test_how_an_image_is_processed(self, trio):
        first, second, plain = trio
        # The image is shrunk, and then padded with black to as many tokens.
        usual, options = first.see("green"), {"mm_processor_kwargs": {"size": {"shortest_edge": 168}}}
        other = second.see("green", **options)
        assert other.cached_tokens == 0 and agree(other, plain.see("green", **options))
        assert not agree(other, usual)

    def test_another_image_with_the_same_uuid(self, trio):
        first, second, plain = trio
        first.see("black", uuid="photo")
        assert agree(second.see("white", uuid="photo"), plain.see("white"))

    def test_an_image_with_a_uuid_neither_loads_nor_saves(self, trio, shared_pool):
        first, second, plain = trio
        first.see("orange")
        before = shared_pool.status()["objects"]
        assert second.see("orange", uuid="fruit").cached_tokens == 0
        assert agree(second.see(None, uuid="fruit"), plain.see("orange")), "vLLM's own cache knows the name"
        assert shared_pool.status()["objects"] == before

    def test_a_salt_keeps_images_with_one_uuid_apart(self, trio):
        first, second, plain = trio
        first.see("yellow", uuid="another", cache_salt="alice")
        assert agree(second.see("purple", uuid="another", cache_salt="bob"), plain.see("purple"))

    def test_the_cache_salt(self, trio):
        first, second, plain = trio
        prompt = list(range(600))
        first.ask(prompt, cache_salt="alice")
        for salt, cached in [({"cache_salt": "bob"}, 0), ({}, 0), ({"cache_salt": "alice"}, 2 * CHUNK)]:
            answer = second.ask(prompt, **salt)
            assert answer.cached_tokens == cached and agree(answer, plain.ask(prompt))

    def test_a_request_for_the_prompts_logprobs_gets_them_all(self, trio):
        first, second, plain = trio
        first.ask(prompt := list(range(1000, 1600)))
        request = {"prompt": prompt, "max_tokens": 1, "temperature": 0, "prompt_logprobs": 0}

        def logprobs(server: Server) -> list[float]:
            rows = server.post("/v1/completions", **request).json()["choices"][0]["prompt_logprobs"]
            return [row[str(token)]["logprob"] for row, token in zip(rows[1:], prompt[1:], strict=True)]

        assert logprobs(second) == pytest.approx(logprobs(plain), abs=2e-3)

    def test_a_request_with_an_argument_that_is_not_known_neither_loads_nor_saves(self, trio, shared_pool):
        first, second, plain = trio
        prompt, before = list(range(2000, 2600)), shared_pool.status()["objects"]
        bypassed = first.metric("kvtarn_lookups_total", "bypassed")
        first.ask(prompt, vllm_xargs={"novel": 1})
        assert shared_pool.status()["objects"] == before
        assert first.metric("kvtarn_lookups_total", "bypassed") == bypassed + 1
        assert first.ask(prompt, vllm_xargs={"novel": 2}).cached_tokens == 2 * CHUNK
        assert shared_pool.status()["objects"] == before
        # Or its state would reach the pool through the server's own cache.
        assert first.ask(prompt).cached_tokens == 0
        answer = second.ask(prompt, vllm_xargs={"novel": 1})
        assert answer.cached_tokens == 0 and agree(answer, plain.ask(prompt, vllm_xargs={"novel": 1}))

        first.ask(prompt := list(range(3000, 3600)), vllm_xargs={"vouched_for": 1})
        assert second.ask(prompt, vllm_xargs={"vouched_for": 2}).cached_tokens == 2 * CHUNK


@pytest.mark.skipif(
    not vllm.__version__.startswith("0.32."), reason="later versions serve them only with Triton"
)
def test_prompt_embeddings_neither_load_nor_save(llama, shared_pool):
    def ask(server: Server, embeddings: torch.Tensor) -> Answer:
        torch.save(embeddings, file := io.BytesIO())
        return server.ask(None, prompt_embeds=base64.b64encode(file.getvalue()).decode())

    one, other = torch.randn(2, 600, 256).unbind()
    with three(llama, settings(shared_pool), *ONE_STEP, "--enable-prompt-embeds") as (first, second, plain):
        before = shared_pool.status()["objects"]
        ask(first, one.clone())
        for embeddings in (one.clone(), other.clone()):
            answer = ask(second, embeddings)
            assert answer.cached_tokens == 0 and agree(answer, ask(plain, embeddings))
        assert shared_pool.status()["objects"] == before


def test_a_server_whose_weights_are_replaced_or_discarded_leaves_the_pool(llama, tmp_path, shared_pool):
    retrained = tiny_models.save(tiny_models.build("llama", seed=1), tmp_path / "retrained")
    saved, later, last = (new_prompt(600, f"weights {n}") for n in range(3))
    layerwise = {"VLLM_RELOAD_MODE": "layerwise"}  # 0.36's other way fails on a CPU.
    with three(llama, settings(shared_pool), "--dtype=float32", **layerwise) as (first, second, plain):
        old, right = first.ask(saved), plain.ask(later)
        for server in (second, plain):
            server.post("/collective_rpc", method="reload_weights", kwargs={"weights_path": str(retrained)})
        new = plain.ask(saved)
        assert agree(second.ask(saved), new) and not agree(new, old)
        second.ask(later)
        assert agree(first.ask(later), right)
        assert second.metric("kvtarn_lookups_total", "bypassed") > 0

        for level, prompt, objects in [(1, last[:300], 2), (2, last, 0)]:
            first.post(f"/sleep?level={level}")
            first.post("/wake_up")
            before = shared_pool.status()["objects"]
            first.ask(prompt)
            assert shared_pool.status()["objects"] == before + objects


def test_an_embedding_server_that_pools_the_last_token_restores(llama, shared_pool):
    flags, prompt = [*POOLING, '--pooler-config={"seq_pooling_type": "LAST"}'], new_prompt(600, "last")
    with three(llama, settings(shared_pool), *flags) as (first, second, plain):
        embed(first, prompt)
        assert embed(second, prompt) == pytest.approx(embed(plain, prompt), abs=1e-4)
        assert second.metric("external_prefix_cache_hits_total") == 2 * CHUNK


def test_a_plain_model_shares_text_with_vllms_own_cache_turned_off(llama, shared_pool):
    with three(llama, settings(shared_pool), *ONE_STEP, "--no-enable-prefix-caching") as (
        first,
        second,
        plain,
    ):
        first.ask(prompt := new_prompt(600, "off"))
        restored = second.ask(prompt)
        assert restored.cached_tokens == 2 * CHUNK and agree(restored, plain.ask(prompt))


def attack_with_images(first: Server, second: Server, plain: Server) -> None:
    first.see("red")
    assert agree(second.see("blue"), plain.see("blue")), "the answer is about another user's image"


def attack_with_a_shared_beginning(first: Server, second: Server, plain: Server) -> None:
    one, other = (new_prompt(520, "beginning") + new_prompt(400, question) for question in range(2))
    first.ask(one)
    assert agree(second.ask(other), plain.ask(other)), "the beginning's state came from another question"


def attack_with_a_hit(first: Server, second: Server, plain: Server) -> None:
    embed(first, prompt := new_prompt(600, "mean"))
    assert embed(second, prompt) == pytest.approx(embed(plain, prompt), abs=1e-4)


MEAN = (*POOLING, '--pooler-config={"seq_pooling_type": "MEAN"}')
NO_CACHES = (*ONE_STEP, "--no-enable-prefix-caching", "--mm-processor-cache-gb=0")


@pytest.mark.parametrize(
    ("model", "flags", "attack", "reason"),
    [
        pytest.param("llava", NO_CACHES, attack_with_images, "name images by a counter", id="counted images"),
        pytest.param("hrm_text", ONE_STEP, attack_with_a_shared_beginning, "not causal", id="prefix LM"),
        pytest.param("llama", MEAN, attack_with_a_hit, "pools the outputs of tokens", id="mean pooling"),
    ],
)
def test_a_server_that_would_answer_wrongly_is_refused(model, flags, attack, reason, tmp_path, shared_pool):
    """vLLM alone serves each of these. If it starts with the connector, the attack shows what goes wrong."""
    folder = tmp_path / "model"
    tiny_models.save_llava(folder) if model == "llava" else tiny_models.save(tiny_models.build(model), folder)
    with contextlib.ExitStack() as stack:
        first, second, plain = (
            stack.enter_context(Server(folder, tmp_path / f"{n}.log", kind, *flags))
            for n, kind in enumerate([settings(shared_pool), settings(shared_pool), None])
        )
        plain.wait_until_up()
        attack(plain, plain, plain)
        if first.starts() and second.starts():
            attack(first, second, plain)
        assert re.search(f"ValueError: kvtarn.*{reason}", first.log.read_text())
        assert first.process.wait(timeout=600) != 0
