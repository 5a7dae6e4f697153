"""What separates the engines behind LMCache, and an answer from the pool. `./dev test` runs this file."""

import contextlib
import hashlib
import os
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import huggingface_hub
import pytest
from edits import edit, edit_later, new_llama
from harness import Pool, wait_until
from kvtarn.engines._identity import logged_facts
from l2_bench import GUARDED, kvtarn_adapter
from lmcache.v1.distributed.api import ObjectKey
from lmcache.v1.multiprocess.config import MPServerConfig
from lmcache.v1.multiprocess.custom_types import IPCCacheServerKey
from lmcache.v1.multiprocess.engine_context import MPCacheServerContext
from lmcache.v1.multiprocess.session import SessionManager
from lmcache.v1.multiprocess.token_hasher import TokenHasher
from prometheus_client import REGISTRY
from test_lmcache import SEAL, Adapter, objects, vouch_for
from test_lmcache_behind_vllm import LMCacheServer
from vllm_server import AS_ON_A_GPU, Server, agree, new_prompt, running


@pytest.mark.parametrize("file", ["model/config.json", "draft/config.json", "scales.json"])
def test_without_a_guard_an_edit_separates_servers_and_ends_the_sharing_of_one_that_runs(
    shared_pool: Pool, tmp_path: Path, file: str
) -> None:
    model, draft, scales = (
        new_llama(tmp_path / "model"),
        new_llama(tmp_path / "draft"),
        tmp_path / "scales.json",
    )
    edit(scales, scale=1)
    engine = f"sglang serve {model} --speculative-draft-model-path {draft} --quantization-param-path={scales}"
    _server, given = MPServerConfig(), kvtarn_adapter(shared_pool, engine=engine)
    vouch_for(given, model)
    old, new = ([ObjectKey(chunk_hash=bytes([n]) * 32, model_name=str(model), kv_rank=0)] for n in range(2))
    digests = given["adapter_params"]["trust_engine"]
    first, second, still_starting = adapters = [Adapter(given) for _ in range(3)]
    with contextlib.ExitStack() as stack:
        for adapter in adapters:
            stack.callback(adapter.l2.close)
        assert first.store(old, objects(1)) and second.lookup(old) == [True]
        edit_later(tmp_path / file, rms_norm_eps=1e-3)
        vouch_for(given, model)
        digests += given["adapter_params"]["trust_engine"]  # So that their lists are no reason to refuse.
        stack.callback((third := Adapter(given)).l2.close)
        assert not still_starting.store(new, objects(1))
        assert first.lookup(old) == third.lookup(old) == [False]
        assert not first.store(new, objects(1)) and third.store(new, objects(1))


def test_without_a_guard_an_engine_from_before_an_edit_shares_nothing_through_a_newer_server(
    shared_pool: Pool, tmp_path: Path
) -> None:
    model = new_llama(tmp_path / "model")
    _server, given = MPServerConfig(), kvtarn_adapter(shared_pool, engine=f"sglang serve {model}")
    vouch_for(given, model)
    of_running_engine = [ObjectKey(chunk_hash=bytes(32), model_name=str(model), kv_rank=0)]
    with contextlib.closing((before := Adapter(given)).l2):
        assert before.store(of_running_engine, objects(1))
    edit(model / "config.json", rms_norm_eps=1e-3)
    for trusted in (given["adapter_params"]["trust_engine"], True):
        given["adapter_params"]["trust_engine"] = trusted
        with contextlib.closing((restarted := Adapter(given)).l2):
            assert not restarted.store(of_running_engine, objects(1))


@pytest.mark.parametrize("how", ["edit", "link"])
def test_without_a_guard_an_engine_that_read_an_undone_change_shares_nothing(
    shared_pool: Pool, tmp_path: Path, how: str
) -> None:
    (model := tmp_path / "model").symlink_to(first := new_llama(tmp_path / "first"))
    _server, given = MPServerConfig(), kvtarn_adapter(shared_pool, engine=f"sglang serve {model}")
    vouch_for(given, model)
    old, new = ([ObjectKey(chunk_hash=bytes([n]) * 32, model_name=str(model), kv_rank=0)] for n in range(2))
    with contextlib.closing((running_on := Adapter(given)).l2):
        assert running_on.store(old, objects(1))
        original = (model / "config.json").read_text()
        edit_later(model / "config.json" if how == "edit" else tmp_path / "clock", rms_norm_eps=1e-3)
        if how == "edit":
            (model / "config.json").write_text(original)
        else:
            model.unlink()
            model.symlink_to(first)
        with contextlib.closing((restarted := Adapter(given)).l2):
            assert not restarted.store(new, objects(1)) and not running_on.store(new, objects(1))
    vouch_for(given, model)
    with contextlib.closing((vouched_for_again := Adapter(given)).l2):
        assert vouched_for_again.lookup(old + new) == [True, False]


@pytest.mark.parametrize("seal", ["", SEAL])
def test_a_model_at_a_pinned_revision_is_shared_and_its_files_count(
    shared_pool: Pool, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, seal: str
) -> None:
    """Hugging Face's cache then has no branch."""
    monkeypatch.setattr(huggingface_hub.constants, "HF_HUB_CACHE", str(tmp_path))
    snapshot = new_llama(tmp_path / "models--org--pinned/snapshots" / (commit := "1" * 40))
    engine = f"vllm serve org/pinned --revision {commit} {GUARDED}"
    _server, given = MPServerConfig(), kvtarn_adapter(shared_pool, engine=engine)
    vouch_for(given, Path("org/pinned"))
    keys = [ObjectKey(chunk_hash=bytes(32), model_name=f"org/pinned{seal}", kv_rank=0)]
    with contextlib.closing((adapter := Adapter(given)).l2):
        assert adapter.store(keys, objects(1))
        edit(snapshot / "config.json", rms_norm_eps=1e-3)
        assert adapter.lookup(keys) == [bool(seal)]  # A seal names the files that its engine has read.


def test_a_process_that_has_downloaded_nothing_finds_a_model_in_the_cache(tmp_path: Path) -> None:
    """huggingface_hub imports its modules late, and LMCache's server has no use for most."""
    (snapshot := tmp_path / "models--org--model/snapshots" / ("1" * 40)).mkdir(parents=True)
    edit(snapshot / "config.json")
    code = "from kvtarn.engines import _files; assert _files.configurations('org/model')"
    subprocess.run([sys.executable, "-c", code], env=os.environ | {"HF_HUB_CACHE": str(tmp_path)}, check=True)


def test_each_model_that_is_not_shared_is_logged_once_and_counted(
    shared_pool: Pool, tmp_path: Path, caplog: pytest.LogCaptureFixture
) -> None:
    def counted() -> float:
        return REGISTRY.get_sample_value("lmcache_kvtarn_lookups_total", {"outcome": "unshared"}) or 0

    _server, given, before = MPServerConfig(), kvtarn_adapter(shared_pool), counted()
    given["adapter_params"]["trust_engine"] = True
    with contextlib.closing((adapter := Adapter(given)).l2):
        for model in 2 * [new_llama(tmp_path / "one"), new_llama(tmp_path / "other")]:
            assert adapter.lookup([ObjectKey(chunk_hash=bytes(32), model_name=str(model), kv_rank=0)]) == [
                False
            ]
    assert caplog.text.count("to the list in trust_engine") == 2 and counted() == before + 4


def test_two_prompts_with_one_request_id_get_their_own_keys(shared_pool: Pool) -> None:
    Adapter(kvtarn_adapter(shared_pool)).l2.close()
    server = object.__new__(MPCacheServerContext)
    server._token_hasher = TokenHasher(256)
    server._session_manager = SessionManager(server._token_hasher, cleanup_interval=None)

    def keys(prompt: list[int], request_id: str) -> list[ObjectKey]:
        key = IPCCacheServerKey.from_token_ids("model", 1, 0, prompt, 256, 768, request_id)
        return server.resolve_obj_keys(key, [0])[0]

    first, second = new_prompt(800, "first"), new_prompt(800, "second")
    assert keys(first, "the same") != keys(second, "the same") == keys(second, "its own")
    assert [key.chunk_hash for key in keys(second, "the same")] == TokenHasher(256).compute_chunk_hashes(
        second
    )[1:]


def test_an_engine_restores_a_prompt_under_a_seal_that_names_its_models_files(
    tmp_path: Path, shared_pool: Pool
) -> None:
    """Each engine has a new LMCache server, so that a hit can come only from the pool."""
    model, prompt = new_llama(tmp_path / "model"), new_prompt(1030, "edited")

    @contextlib.contextmanager
    def serving(name: str) -> Iterator[Server]:
        with LMCacheServer(tmp_path / f"{name}-cache.log", kvtarn_adapter(shared_pool, timeout=60)) as cache:
            wait_until(lambda: cache.metrics() is not None, "LMCache is up", timeout=600)
            settings = cache.connector()
            settings["kv_connector_extra_config"]["lmcache.mp.heartbeat_interval"] = 120
            engine = Server(model, tmp_path / f"{name}.log", settings, "--dtype=float32", **AS_ON_A_GPU)
            with running(engine):
                yield engine

    with serving("first") as server:
        before, old = shared_pool.status()["objects"], server.ask(prompt)
        wait_until(lambda: shared_pool.status()["objects"] == before + 4, "the prompt is saved", timeout=300)
    with serving("second") as server:
        restored = server.ask(prompt)
        assert (old.cached_tokens, restored.cached_tokens) == (0, 1024) and agree(restored, old)
    contents = hashlib.sha256((model / "config.json").read_bytes()).hexdigest()
    assert logged_facts(server.log.read_text())["files.model.config.json"] == repr(contents)


def test_a_reused_request_id_is_not_answered_from_another_prompts_state(
    tmp_path: Path, shared_pool: Pool
) -> None:
    """The hashes of the first prompt stay in LMCache's server, as when its engine dies during a request."""
    model, first, second = new_llama(tmp_path / "model"), new_prompt(600, "first"), new_prompt(600, "second")
    with LMCacheServer(tmp_path / "cache.log", kvtarn_adapter(shared_pool, timeout=60)) as cache:
        wait_until(lambda: cache.metrics() is not None, "LMCache is up", timeout=600)
        settings = cache.connector() | {"kv_connector_module_path": "sessions_never_end"}
        settings["kv_connector_extra_config"]["lmcache.mp.heartbeat_interval"] = 120
        variables = AS_ON_A_GPU | {"VLLM_DISABLE_REQUEST_ID_RANDOMIZATION": "1"}
        with running(Server(model, tmp_path / "log", settings, "--dtype=float32", **variables)) as (server,):
            computed = server.ask(first, request_id="the same", cache_salt="another user")
            server.ask(second, request_id="the same")
            assert agree(server.ask(first), computed)
