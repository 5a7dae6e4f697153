"""Adapters and new weights, which are named by their contents. Answers are compared with those of a server
that has no connector."""

import dataclasses
import itertools
import shutil
from collections.abc import Iterator, Sequence
from pathlib import Path

import async_on_cpu
import pytest
import tiny_models
from harness import Pool
from kvtarn.engines.vllm import _remote
from stepped_engine import SteppedEngine
from test_vllm_reuse import settings, three
from vllm.lora.request import LoRARequest
from vllm.model_executor import model_loader
from vllm.platforms.cpu import CpuPlatform
from vllm_server import AS_ON_A_GPU, CHUNK, Answer, Server, new_prompt, plug_in

SALTS = map(str, itertools.count())


@pytest.fixture(scope="class", params=[1, 2], ids=["one rank", "two ranks"])
def trio(
    request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory, shared_pool: Pool
) -> Iterator[Sequence[Server]]:
    """A worker has room for one adapter, so it reads the files again whenever another has been used."""
    folder = tmp_path_factory.mktemp("weights")
    model = tiny_models.save(tiny_models.build("llama"), folder / "model")
    flags = ["--dtype=bfloat16", f"--tensor-parallel-size={request.param}", "--enable-lora", "--max-loras=1"]
    flags += [f"--lora-modules=fixed={tiny_models.save_adapter(folder / 'fixed', seed=0)}"]
    flags += ['--weight-transfer-config={"backend": "nccl"}']
    variables = {"VLLM_ALLOW_RUNTIME_LORA_UPDATING": "1", "VLLM_RELOAD_MODE": "layerwise"}
    variables |= AS_ON_A_GPU | plug_in("weights_from_files", folder)
    with three(model, settings(shared_pool), *flags, **variables) as servers:
        yield servers


def load(name: str, folder: Path, *servers: Server) -> None:
    for server in servers:
        server.post("/v1/load_lora_adapter", lora_name=name, lora_path=str(folder), load_inplace=True)


def computed_and_cached(plain: Server, prompt: list[int], model: str | None) -> tuple[Answer, Answer]:
    """In bfloat16 a hit rounds in its own way, so it is compared, bit for bit, with a hit in vLLM's cache."""
    salt = next(SALTS)
    computed, cached = (plain.ask(prompt, model=model, cache_salt=salt) for _ in range(2))
    assert (computed.cached_tokens, cached.cached_tokens) == (0, 3 * CHUNK)
    return computed, cached


class TestThreeServers:
    def test_an_adapter_and_the_model_each_restore_their_own_state(self, trio: Sequence[Server]) -> None:
        (first, second, plain), prompt = trio, new_prompt(800, "fixed")
        for model in ("fixed", None):
            answers = first.ask(prompt, model=model), second.ask(prompt, model=model)
            assert answers == computed_and_cached(plain, prompt, model)
        assert second.ask(prompt, model="fixed", cache_salt="another user").cached_tokens == 0

    def test_an_adapters_name_and_path_do_not_matter(self, trio: Sequence[Server], tmp_path: Path) -> None:
        (first, second, plain), prompt = trio, new_prompt(800, "renamed")
        load("here", tiny_models.save_adapter(tmp_path / "here", seed=1), first, plain)
        load("there", shutil.copytree(tmp_path / "here", tmp_path / "there"), second)
        answers = first.ask(prompt, model="here"), second.ask(prompt, model="there")
        assert answers == computed_and_cached(plain, prompt, "here")

    def test_an_adapter_that_is_reloaded_gets_no_old_state(
        self, trio: Sequence[Server], tmp_path: Path
    ) -> None:
        (first, second, plain), prompt, tokens = trio, new_prompt(800, "in place"), []
        for seed in (2, 3):
            load("latest", tiny_models.save_adapter(tmp_path / "latest", seed), *trio)
            answers = first.ask(prompt, model="latest"), second.ask(prompt, model="latest")
            assert answers == computed_and_cached(plain, prompt, "latest")
            tokens.append(answers[0].tokens)
        assert tokens[0] != tokens[1]

    def test_nor_does_one_whose_files_change_unannounced(
        self, trio: Sequence[Server], tmp_path: Path
    ) -> None:
        (first, second, plain), prompt = trio, new_prompt(800, "unannounced")
        load("quiet", tiny_models.save_adapter(tmp_path / "quiet", seed=4), *trio)
        old = first.ask(prompt, model="quiet")
        for server in trio:
            server.ask([1], model="fixed")
        tiny_models.save_adapter(tmp_path / "quiet", seed=5)
        computed, cached = computed_and_cached(plain, prompt, "quiet")
        assert computed.tokens != old.tokens
        # The first request has a server read the files, and only the next can use the pool.
        assert [server.ask(prompt, model="quiet") for server in (first, second, first)] == [computed] * 3
        assert second.ask(prompt, model="quiet") == cached

    def test_new_weights_are_shared_under_a_new_name(self, trio: Sequence[Server], tmp_path: Path) -> None:
        def train(seed: int, version: str | None, *servers: Server) -> None:
            folder = tiny_models.save(tiny_models.build("llama", seed), tmp_path / next(SALTS))
            for server in servers:
                server.post("/start_weight_update")
                server.post("/update_weights", update_info={"file": str(folder / "model.safetensors")})
                server.post("/finish_weight_update")
                if version is not None:
                    server.post("/update_weight_version", new_version=version)

        (first, second, plain), prompt = trio, new_prompt(800, "trained")
        tokens = [first.ask(prompt).tokens]
        for step in (1, 2):
            train(step, f"step {step}", *trio)
            for model in ("fixed", None):
                answers = first.ask(prompt, model=model), second.ask(prompt, model=model)
                assert (
                    answers == computed_and_cached(plain, prompt, model) and answers[0].tokens not in tokens
                )
                tokens.append(answers[0].tokens)

        train(3, "step 2", second, plain)  # Other weights, by mistake under the same version.
        assert second.ask(prompt) == computed_and_cached(plain, prompt, None)[0]
        train(4, None, second, plain)
        second.forget()
        assert second.ask(prompt).logprobs == computed_and_cached(plain, prompt, None)[0].logprobs


@pytest.mark.parametrize("is_announced", [True, False])
def test_a_request_whose_adapter_changes_under_it_leaves_no_state(
    is_announced: bool, tmp_path: Path, shared_pool: Pool
) -> None:
    """Neither in the pool, nor in vLLM's own cache, whence it would be saved once the change is undone."""
    model, folder = tiny_models.save(tiny_models.build("llama"), tmp_path / "model"), tmp_path / "adapter"
    adapter = LoRARequest("tuned", 1, str(tiny_models.save_adapter(folder, seed=1)))
    options = {"dtype": "bfloat16", "enable_lora": True, "max_num_batched_tokens": CHUNK}

    def retrain(seed: int, is_announced: bool) -> None:
        tiny_models.save_adapter(folder, seed)
        engine.core.remove_lora(adapter.lora_int_id)
        if is_announced:
            engine.core.add_lora(adapter)

    with SteppedEngine(model, settings(shared_pool), 1, **options) as engine:
        prompt, before = new_prompt(3 * CHUNK + 9, "changes"), shared_pool.status()["objects"]
        engine.core.add_lora(adapter)
        name = engine.add(prompt, lora_request=adapter)
        while not engine.scheduler.running:
            engine.step()
        retrain(2, is_announced)
        engine.finish(name)
        assert shared_pool.status()["objects"] == before + 2  # The first chunk, of two heads.
        retrain(1, is_announced=True)
        assert engine.finish(engine.add(prompt, lora_request=adapter)).cached_tokens == CHUNK


def test_nor_does_a_step_that_waits_for_a_grammar(
    tmp_path: Path, shared_pool: Pool, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The scheduler then hears of the new adapter after that step's forward pass, and before its end."""
    # So that the plug-in does not outlive this test.
    monkeypatch.setattr(CpuPlatform, "check_and_update_config", CpuPlatform.check_and_update_config)
    async_on_cpu.install()
    model, folder = tiny_models.save(tiny_models.build("llama"), tmp_path / "model"), tmp_path / "adapter"
    adapter = LoRARequest("tuned", 1, str(tiny_models.save_adapter(folder, seed=1)))
    options = {"dtype": "bfloat16", "enable_lora": True, "max_num_batched_tokens": CHUNK + 1}
    with SteppedEngine(model, settings(shared_pool), 1, async_scheduling=True, **options) as engine:
        engine.core.add_lora(adapter)
        engine.finish(structured := engine.add([1], max_tokens=1000, regex="(w[0-9]+ ?)+x"))
        name = engine.add(prompt := new_prompt(3 * CHUNK + 9, "grammar"), lora_request=adapter)
        while len(engine.scheduler.running) < 2:
            engine.step()
        tiny_models.save_adapter(folder, seed=2)
        engine.core.remove_lora(adapter.lora_int_id)
        engine.finish(name)
        engine.abort(structured)

        tiny_models.save_adapter(folder, seed=1)
        engine.core.remove_lora(adapter.lora_int_id)
        engine.core.add_lora(adapter)
        computed = engine.finish(engine.add(prompt, lora_request=adapter))
        engine.forget()
        restored = engine.finish(engine.add(prompt, lora_request=adapter))
        assert (computed.cached_tokens, restored.cached_tokens) == (CHUNK, 3 * CHUNK)
        assert restored.token == computed.token


def test_a_change_is_noticed_after_a_version_that_could_not_be_hashed(
    tmp_path: Path, shared_pool: Pool, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The worker has a process of its own, so the scheduler learns only from its reports."""
    old, new = (tiny_models.save(tiny_models.build("llama", seed), tmp_path / str(seed)) for seed in (0, 1))
    monkeypatch.setenv("VLLM_RELOAD_MODE", "layerwise")
    monkeypatch.setattr(_remote, "checksums", lambda _worker: 1 / 0)
    with SteppedEngine(old, settings(shared_pool), 1, distributed_executor_backend="mp") as engine:
        with pytest.raises(RuntimeError, match="division by zero"):
            engine.core.set_weight_version("unhashed")
        engine.ask(prompt := new_prompt(3 * CHUNK + 9, "unhashed"))
        assert engine.ask(prompt).cached_tokens == 3 * CHUNK
        engine.core.collective_rpc("reload_weights", kwargs={"weights_path": str(new)})
        answer = engine.ask(prompt)
        engine.forget()
        assert (answer.token, answer.cached_tokens) == (engine.ask(prompt).token, 0)


def test_weights_copied_from_a_peer_are_named_by_their_contents(
    tmp_path: Path, shared_pool: Pool, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The real copy needs GPUs, so a folder stands for the peer's memory."""
    monkeypatch.setitem(
        model_loader._LOAD_FORMAT_TO_MODEL_LOADER,
        "modelexpress",
        lambda config: model_loader.DefaultModelLoader(dataclasses.replace(config, load_format="auto")),
    )
    prompt, hits = new_prompt(3 * CHUNK + 9, "copied"), []
    for seed in (0, 1, 1):
        peer = tiny_models.save(tiny_models.build("llama", seed), tmp_path / "peer")
        with SteppedEngine(peer, settings(shared_pool), 1, load_format="modelexpress") as engine:
            hits.append(engine.ask(prompt).cached_tokens)
    assert hits == [0, 0, 3 * CHUNK]
