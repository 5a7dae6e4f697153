"""What separates the engines behind LMCache, and an answer from the pool. `./dev test` runs this file."""

import contextlib
import hashlib
from collections.abc import Iterator
from pathlib import Path

import pytest
from edits import edit, edit_later, new_llama
from harness import Pool, wait_until
from kvtarn.engines._identity import logged_facts
from l2_bench import kvtarn_adapter
from lmcache.v1.distributed.api import ObjectKey
from lmcache.v1.multiprocess.config import MPServerConfig
from test_lmcache import Adapter, objects, vouch_for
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
