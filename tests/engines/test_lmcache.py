"""The connector inside LMCache's own L2 adapter, and under its own benchmark."""

import contextlib
import importlib
import json
import re
import select
import uuid
from collections.abc import Callable
from pathlib import Path
from unittest import mock

import huggingface_hub
import pytest
import tiny_models
import torch
from harness import all_paused, all_stopped, wait_until
from kvtarn.engines._cache import log
from kvtarn.engines._identity import NO_SEAL, SEAL_MARK
from kvtarn.engines.lmcache import KvtarnConnector
from l2_bench import GUARDED, bench, kvtarn_adapter
from lmcache.cli.commands.bench.l2_adapter_bench.data import make_memory_objects, make_object_keys
from lmcache.v1.distributed.api import ObjectKey
from lmcache.v1.distributed.l2_adapters import create_l2_adapter
from lmcache.v1.distributed.l2_adapters.native_plugin_l2_adapter import NativePluginL2AdapterConfig
from lmcache.v1.multiprocess.config import MPServerConfig
from lmcache.v1.multiprocess.token_hasher import TokenHasher
from made_up_state import packed_bytes, scaled_by_channel

SIZE = 40 << 10
SEAL = SEAL_MARK + "0" * 32  # As the guard inside an engine adds to a model's name.


class Adapter:
    """Blocking calls on LMCache's adapter."""

    def __init__(self, config: dict) -> None:
        self.l2 = create_l2_adapter(NativePluginL2AdapterConfig.from_dict(config))

    def store(self, keys, objects) -> bool:
        task, ended = self.l2.submit_store_task(keys, objects), {}
        wait_until(
            lambda: ended.update(self.l2.pop_completed_store_tasks()) or task in ended, "the store ends"
        )
        return ended[task].is_successful()

    def lookup(self, keys) -> list[bool]:
        return self._bits(
            self.l2.submit_lookup_and_lock_task(keys, {}), self.l2.query_lookup_and_lock_result, keys
        )

    def load(self, keys, objects) -> list[bool]:
        return self._bits(self.l2.submit_load_task(keys, objects), self.l2.query_load_result, keys)

    def _bits(self, task, query, keys) -> list[bool]:
        answers = []
        wait_until(lambda: answers.append(query(task)) or answers[-1] is not None, "the task ends")
        return [answers[-1].test(n) for n in range(len(keys))]


@pytest.fixture
def new_adapter(shared_pool):
    made = []

    def make(revision: str, **options) -> Adapter:
        made.append(Adapter(kvtarn_adapter(shared_pool, revision, **options)))
        return made[-1]

    yield make
    for adapter in made:
        adapter.l2.close()


def vouch_for(given: dict, model: Path) -> None:
    """As the guide says: the digest of the model's files comes from the log."""
    given["adapter_params"]["trust_engine"] = True
    with contextlib.closing((adapter := Adapter(given)).l2), mock.patch.object(log, "error") as error:
        assert adapter.lookup([ObjectKey(chunk_hash=bytes(32), model_name=str(model), kv_rank=0)]) == [False]
    given["adapter_params"]["trust_engine"] = re.findall(r'add "(\S+)"', str(error.call_args.args[1]))


def objects(count: int, size: int = SIZE):
    memory = torch.empty(count * size, dtype=torch.uint8)
    made = make_memory_objects(memory, count, size, 0)
    memory.random_()
    return made


@pytest.mark.parametrize(("keys", "size_kib"), [(128, 64), (8, 16384)])
def test_lmcaches_benchmark_passes_with_verification(shared_pool, keys, size_kib):
    bench(kvtarn_adapter(shared_pool, revision=uuid.uuid4().hex), keys, size_kib, rounds=2)


def test_a_partial_hit_is_reported_key_by_key(new_adapter):
    writer, reader = new_adapter("partial"), new_adapter("partial")
    keys, stored, loaded = make_object_keys(4, model_name="a long path/" * 60), objects(4), objects(4)
    assert writer.store([keys[0], keys[2]], [stored[0], stored[2]])
    assert reader.lookup(keys) == reader.load(keys, loaded) == [True, False, True, False]
    assert all(torch.equal(loaded[n].raw_data, stored[n].raw_data) for n in (0, 2))

    assert writer.store(keys, stored), "keys that exist count as stored"
    assert reader.load(keys[:1], objects(1, SIZE * 2)) == [False]
    assert new_adapter("other weights").lookup(keys) == [False] * 4
    assert (
        new_adapter("partial", engine=f"vllm 0.32.0 --max-model-len 2048 {GUARDED}").lookup(keys)
        == [False] * 4
    )


@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float16])
def test_bfloat16_is_packed_by_its_channels(new_adapter: Callable[..., Adapter], dtype: torch.dtype) -> None:
    adapter, shape = new_adapter(f"packed {dtype}"), torch.Size([2, 3, 256, 128])
    keys, stored, loaded = make_object_keys(2), objects(2, 2 * shape.numel()), objects(2, 2 * shape.numel())
    for one in stored:
        one.raw_data.view(torch.bfloat16).copy_(scaled_by_channel(shape, [2]).flatten())
        one.metadata.shapes, one.metadata.dtypes = [shape], [dtype]
    assert adapter.store(keys, stored)
    assert adapter.load(keys, loaded) == [True, True]
    assert all(torch.equal(loaded[n].raw_data, stored[n].raw_data) for n in range(2))
    assert packed_bytes(adapter.l2._client._cache) == (4 * shape.numel() if dtype == torch.bfloat16 else 0)


def test_keys_cover_the_model_the_rank_the_group_the_salt_and_the_tokens(new_adapter):
    adapter = new_adapter("covered")
    usual = {
        "chunk_hash": bytes(32),
        "model_name": "model",
        "kv_rank": 0,
        "object_group_id": 0,
        "cache_salt": "",
    }
    others = {
        "chunk_hash": b"1" * 32,
        "model_name": "other",
        "kv_rank": 1,
        "object_group_id": 1,
        "cache_salt": "a",
    }
    assert adapter.store([ObjectKey(**usual)], objects(1))
    keys = [ObjectKey(**usual), *(ObjectKey(**usual | {name: value}) for name, value in others.items())]
    assert adapter.lookup(keys) == [True] + [False] * len(others)


def test_keys_from_a_hash_that_can_collide_never_reach_the_pool(new_adapter, shared_pool, caplog):
    adapter, before = new_adapter("weak"), shared_pool.status()["objects"]
    keys = [ObjectKey(chunk_hash=TokenHasher.hash_to_bytes(hash((1, 2))), model_name="model", kv_rank=0)]
    assert not adapter.store(keys, objects(1))
    assert adapter.lookup(keys) == adapter.load(keys, objects(1)) == [False]
    assert shared_pool.status()["objects"] == before and "--hash-algorithm blake3" in caplog.text


@pytest.mark.parametrize(
    ("engine", "reason"),
    [
        ("vllm serve m --enable-lora", "LoRA"),
        ("vllm serve m --enable_lor", "LoRA"),
        ("vllm serve m --lora-modules a=/a", "LoRA"),
        ("vllm.LLM('m', enable_lora=True)", "LoRA"),
        ("python -m sglang.launch_server --lora-paths /a", "LoRA"),
        ("vllm serve m --enable-prompt-embeds", "embeddings"),
        ("vllm serve m --mm-processor-cache-gb 0", "counter"),
        ("vllm serve m --mm-processor-cache-gb=0.0 --no-enable-prefix-caching", "counter"),
        ("vllm serve m --runner pooling", "pooling"),
        ("vllm serve m --convert=embed", "pooling"),
        ("vllm serve m --pooler-config.seq_pooling_type MEAN", "pooling"),
        ("sglang serve m --is-embedding", "pooling"),
        ("vllm serve m --weight-transfer-config {}", "weights may change"),
        ("vllm serve m --worker-extension-cls trainer.Extension", "weights may change"),
        ("vllm serve --config flags.yaml", "cannot be seen"),
        ('vllm 0.36.0 {"model": "m", "enable_lora": true}', "LoRA"),
        ("vllm 0.36.0\nmodel: m\nenable-lora: true", "LoRA"),
        ("vllm serve m $ARGS", "cannot be seen"),
        ('vllm serve m --hf-overrides {"is_causal":false}', "causal"),
        ("vllm serve m --kv-offloading-backend=lmcache --kv-offloading-size=1", "another connector"),
        ("vllm serve m --enable-sleep-mode", "weights may change"),
        ("sglang serve m --enable-memory-saver", "weights may change"),
        ("vllm serve m --enable-return-routed-experts", "each token chose"),
        ("vllm serve m --video-pruning-rate 0.5", "positions"),
        ("VLLM_SERVER_DEV_MODE=1 vllm serve m", "weights may change"),
        ("vllm.LLM('m', distributed_executor_backend='external_launcher')", "ranks in step"),
        ("vllm serve m --scheduler-cls mine.Scheduler", "not been tested"),
        ("vllm serve m --scheduling-policy priority", "with priorities"),
        ("vllm 0.32.0 serve sglang/m", "a step that has failed"),
        ("/opt/sglang/bin/vllm serve m", "a step that has failed"),
        ("HF_HOME=/data/sglang python -m vllm.entrypoints.openai.api_server", "a step that has failed"),
        ("production", "the whole command line"),
    ],
)
def test_an_engine_whose_state_the_keys_may_not_name_is_refused(new_adapter, engine, reason):
    with pytest.raises(ValueError, match=f"kvtarn.*{reason}"):
        new_adapter("refused", engine=engine)


def test_the_guards_module_does_not_offer_the_unguarded_connector():
    """With --kv-offloading-size, vLLM looks in the module that was given for a connector of this name."""
    assert not hasattr(importlib.import_module("kvtarn.engines.lmcache_vllm"), "LMCacheMPConnector")


def test_flags_that_only_look_unsafe_are_accepted(new_adapter):
    flags = "--no-enable-lora --runner generate --mm-processor-cache-gb 0.5"
    flags += " --compilation-config {} --config-format hf --distributed-executor-backend mp"
    new_adapter("accepted", engine=f"VLLM_X=1 vllm 0.36.0 serve org/merged--enable-lora {flags} {GUARDED}")


def test_the_namespace_covers_all_of_lmcaches_settings_but_the_harmless(shared_pool, monkeypatch):
    def namespace(serde: dict | None = None, **settings) -> str:
        """Holds them in its variables while it makes the adapter, as LMCache's server does."""
        config = NativePluginL2AdapterConfig.from_dict(kvtarn_adapter(shared_pool))
        config.serde_config, _server = (
            config._parse_serde_config({"serde": serde}),
            MPServerConfig(**settings),
        )
        with contextlib.closing(create_l2_adapter(config)) as adapter:
            return adapter._client._cache.namespace

    fp8 = {"type": "fp8", "fp8_dtype": "float8_e4m3fn"}
    assert namespace(fp8) == namespace(fp8 | {"max_workers": 3}, port=1, max_workers=3, instance_id="other")
    names = [namespace(), namespace(fp8), namespace(fp8 | {"fp8_dtype": "float8_e5m2"})]
    names += [namespace(chunk_size=512), namespace(separate_object_groups=True)]
    monkeypatch.setattr("platform.machine", lambda: "another")
    names.append(namespace())
    monkeypatch.setenv("LMCACHE_SOMETHING_NEW", "1")
    assert len({*names, namespace()}) == len(names) + 1
    with pytest.raises(ValueError, match="kvtarn cannot run with LMCache's --engine-type blend"):
        namespace(engine_type="blend")
    with pytest.raises(ValueError, match="kvtarn cannot run with LMCache's --shm-name"):
        namespace(shm_name="blocks")
    with pytest.raises(ValueError, match="kvtarn cannot run with LMCache's --null-block-id"):
        namespace(null_block_id=-1)


@pytest.mark.parametrize(
    ("changes", "settings", "is_shared"),
    [
        ({}, {}, True),
        ({"use_bidirectional_attention": "vision"}, {}, True),
        (None, {}, False),
        (None, {"harmless": ["model.*/model"]}, True),
        ({"architectures": ["LlamaModel"]}, {}, False),
        ({"prefix_lm": True}, {}, False),
        ({"text_config": {"is_causal": False}}, {}, False),
        ({"use_bidirectional_attention": True}, {}, False),
        ({"is_encoder_decoder": True}, {}, False),
        ({"rope_parameters": {"rope_type": "longrope"}}, {}, True),
        ({"rope_parameters": {"rope_type": "longrope"}}, {"engine": "sglang serve model"}, False),
    ],
    ids=str,
)
def test_a_server_shares_only_a_model_that_it_sees_to_be_causal(
    shared_pool, tmp_path, changes, settings, is_shared
):
    (model := tmp_path / "model").mkdir()
    if changes is not None:
        config = tiny_models.config_of("llama", architectures=["LlamaForCausalLM"]).to_dict() | changes
        (model / "config.json").write_text(json.dumps(config))
    _server, given = MPServerConfig(), kvtarn_adapter(shared_pool)
    given["adapter_params"] |= settings
    adapter, keys = Adapter(given), [ObjectKey(chunk_hash=bytes(32), model_name=f"{model}{SEAL}", kv_rank=0)]
    with contextlib.closing(adapter.l2):
        assert [adapter.store(keys, objects(1))] == adapter.lookup(keys) == [is_shared]


@pytest.mark.parametrize("kind", ["longrope", "dynamic", "yarn"])
@pytest.mark.parametrize("seal", ["", SEAL])
def test_rope_that_may_follow_the_batch_is_shared_only_behind_the_guard(shared_pool, tmp_path, kind, seal):
    config = {"architectures": ["LlamaForCausalLM"], "text_config": {"rope_scaling": {"type": kind}}}
    (tmp_path / "config.json").write_text(json.dumps(config))
    _server, given = MPServerConfig(), kvtarn_adapter(shared_pool)
    vouch_for(given, tmp_path)
    keys = [ObjectKey(chunk_hash=bytes(32), model_name=f"{tmp_path}{seal}", kv_rank=0)]
    adapter = Adapter(given)
    with contextlib.closing(adapter.l2):
        assert [adapter.store(keys, objects(1))] == adapter.lookup(keys) == [bool(seal) or kind == "yarn"]


@pytest.mark.parametrize(
    ("seal", "settings", "is_shared"),
    [
        ("", {}, False),
        ("", {"engine": "sglang serve model"}, False),
        ("", {"engine": "sglang serve model", "trust_engine": True}, True),
        (SEAL_MARK + NO_SEAL, {"trust_engine": True}, False),
    ],
    ids=str,
)
def test_keys_without_a_seal_are_shared_only_on_the_operators_word(
    shared_pool, tmp_path, seal, settings, is_shared
):
    tiny_models.config_of("llama", architectures=["LlamaForCausalLM"]).save_pretrained(tmp_path)
    _server, given = MPServerConfig(), kvtarn_adapter(shared_pool)
    given["adapter_params"] |= settings
    if settings.get("trust_engine"):
        vouch_for(given, tmp_path)
    keys = [ObjectKey(chunk_hash=bytes(32), model_name=f"{tmp_path}{seal}", kv_rank=0)]
    with contextlib.closing((adapter := Adapter(given)).l2):
        assert [adapter.store(keys, objects(1))] == adapter.lookup(keys) == [is_shared]


def test_a_model_is_found_in_hugging_faces_cache(shared_pool, tmp_path, monkeypatch):
    monkeypatch.setattr(huggingface_hub.constants, "HF_HUB_CACHE", str(tmp_path))
    (references := tmp_path / "models--org--cached/refs").mkdir(parents=True)
    (references / "main").write_text(commit := "0" * 40)
    config = tiny_models.config_of("llama", architectures=["LlamaForCausalLM"])
    config.save_pretrained(references.parent / "snapshots" / commit)
    _server = MPServerConfig()
    with contextlib.closing((adapter := Adapter(kvtarn_adapter(shared_pool))).l2):
        for name in ("org/cached", "org/absent"):
            key = ObjectKey(chunk_hash=bytes(32), model_name=name + SEAL, kv_rank=0)
            assert adapter.store([key], objects(1)) == (name == "org/cached")


def test_an_adapter_that_cannot_see_lmcaches_settings_is_refused(shared_pool):
    with pytest.raises(ValueError, match="kvtarn cannot see how LMCache packs the state"):
        KvtarnConnector(**kvtarn_adapter(shared_pool)["adapter_params"])


def test_a_submit_returns_while_the_pool_is_silent(new_adapter, shared_pool):
    l2 = new_adapter("silent").l2
    with all_paused(shared_pool):
        l2.submit_load_task(make_object_keys(1), into := objects(1))
        assert not select.select([l2.get_load_event_fd()], [], [], 0)[0]
    assert select.select([l2.get_load_event_fd()], [], [], 60)[0]
    del into


@pytest.mark.parametrize("outage", [all_paused, all_stopped])
def test_an_outage_is_a_miss_and_it_reconnects(new_adapter, shared_pool, outage):
    adapter, keys = new_adapter(outage.__name__, timeout=1), make_object_keys(2)
    with outage(shared_pool):
        for _ in range(3):
            assert not adapter.store(keys, objects(2))
            assert adapter.lookup(keys) == adapter.load(keys, objects(2)) == [False, False]
    wait_until(
        lambda: adapter.store(keys, objects(2)) and all(adapter.load(keys, objects(2))), "it reconnects"
    )
