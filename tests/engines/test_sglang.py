"""SGLang's own cache controller, backend factory and host pools, on the CPU, without its server."""

import contextlib
import dataclasses
import functools
import json
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import uuid
from array import array
from typing import Any

import kvtarn
import pytest
import sglang
import tiny_models
import torch
import transformers
from harness import PATIENCE_S, Pool, all_paused, all_stopped, wait_until
from kvtarn.engines import _weights
from kvtarn.engines.sglang import _names
from made_up_state import packed_bytes, scaled_by_channel
from prometheus_client import REGISTRY
from sglang.srt.layers.rotary_embedding.rope_variant import Phi3LongRoPEScaledRotaryEmbedding
from sglang.srt.lora.lora_registry import LoRARef
from sglang.srt.managers.cache_controller import HiCacheController
from sglang.srt.managers.req import Req
from sglang.srt.managers.req_types import MultimodalDataItem, MultimodalInputs
from sglang.srt.mem_cache.allocator import PagedTokenToKVPoolAllocator
from sglang.srt.mem_cache.base_prefix_cache import CacheRequestHandle
from sglang.srt.mem_cache.device_pool_info import IndexKeyBufferInfo, IndexKeyLayout, MambaStateBufferInfo
from sglang.srt.mem_cache.hicache_storage import (
    HiCacheStorageConfig,
    HiCacheStorageExtraInfo,
    PoolHitPolicy,
    PoolName,
    PoolTransfer,
)
from sglang.srt.mem_cache.hybrid_cache.hybrid_cache_controller import HybridCacheController
from sglang.srt.mem_cache.memory_pool import MHATokenToKVPool, MLATokenToKVPool
from sglang.srt.mem_cache.pool_host.dsa import DSAIndexerPoolHost
from sglang.srt.mem_cache.pool_host.group import HostPoolGroup, PoolEntry
from sglang.srt.mem_cache.pool_host.mamba import MambaPoolHost
from sglang.srt.mem_cache.pool_host.mha import AsymmetricMHATokenToKVPoolHost, MHATokenToKVPoolHost
from sglang.srt.mem_cache.pool_host.mla import MLATokenToKVPoolHost
from sglang.srt.mem_cache.radix_cache import RadixKey
from sglang.srt.mem_cache.storage import StorageBackendFactory
from sglang.srt.mem_cache.utils import get_storage_hash_str
from sglang.srt.model_executor.model_runner_components.weight_updater import WeightUpdater
from sglang.srt.model_executor.weight_checker import WeightChecker
from sglang.srt.multimodal.modality import Modality
from sglang.srt.runtime_context import SpawnRanks, get_context, publish
from sglang.srt.sampling.sampling_params import SamplingParams
from sglang.srt.server_args import ServerArgs

PAGE = 16
LAYERS = 8
TOKENS = 4096
SIZES = {"pin_memory": False, "device_capacity_tokens": TOKENS, "start_layer": 0, "end_layer": LAYERS}


def device_pool(kind: str = "mha", dtype: torch.dtype = torch.bfloat16, heads: int = 2, **options):
    if kind == "mla":
        return MLATokenToKVPool(TOKENS, PAGE, dtype, 64, 16, LAYERS, "cpu", False)
    return MHATokenToKVPool(TOKENS, PAGE, dtype, heads, 64, LAYERS, "cpu", False, **options)


def host_pool(device, layout: str = "page_first", cls=MHATokenToKVPoolHost):
    """A host pool full of random bytes."""
    buffers = device.get_device_pool_infos()[0].buffer_info
    if isinstance(device, MLATokenToKVPool):
        host = MLATokenToKVPoolHost(buffers, 2, 0, PAGE, layout, target_layer_num=LAYERS, **SIZES)
    else:
        host = cls(buffers, 2, 0, PAGE, layout, **SIZES)
    for buffer in host.kv_buffer:
        buffer.view(torch.uint8).random_()
    return host


def extra_config(shared_pool, revision: str, timeout: float = PATIENCE_S) -> dict:
    return {
        "backend_name": "kvtarn",
        "module_path": "kvtarn.engines.sglang",
        "class_name": "KvtarnStorage",
        "interface_v1": 1,
        "kvtarn": {
            "address": shared_pool.address,
            "revision": revision,
            "timeout": timeout,
            "lookup_timeout": timeout,
        },
    }


@functools.cache
def model_folder(model_type: str = "llama") -> tempfile.TemporaryDirectory:
    """With a configuration, which is all that SGLang reads before it loads the weights."""
    configs = {
        "llama": lambda: tiny_models.config_of("llama", architectures=["LlamaForCausalLM"]),
        "phi3": lambda: tiny_models.config_of("phi3", architectures=["Phi3ForCausalLM"]),
        "gemma3": lambda: tiny_models.config_of("gemma3_text", architectures=["Gemma3ForCausalLM"]),
        "gemma3_vision": lambda: transformers.Gemma3Config(architectures=["Gemma3ForConditionalGeneration"]),
        "hrm": lambda: tiny_models.config_of("hrm_text", architectures=["HrmTextForCausalLM"]),
        "mllama": lambda: transformers.MllamaConfig(architectures=["MllamaForConditionalGeneration"]),
    }
    folder = tempfile.TemporaryDirectory()
    configs[model_type]().save_pretrained(folder.name)
    return folder


def configure(model: str = "llama", **arguments) -> None:
    """Resolves a server's arguments and publishes them, as SGLang's scheduler does at its start."""
    usual = {"model_path": model_folder(model).name, "device": "cpu", "hicache_storage_backend": "dynamic"}
    os.environ["SGLANG_RUN_ID"] = f"sglang-run-{time.time()}-0"
    publish(ServerArgs(**usual | arguments), role="scheduler", ranks=SpawnRanks(world_rank=0))


@pytest.fixture(autouse=True)
def unchanged_weights(monkeypatch):
    """Each test stands for new processes."""
    monkeypatch.setattr(_weights, "_changed", False)


def backend(host, extra: dict, arguments: dict | None = None, **changes):
    configure(**arguments or {})
    return attach(host, extra, **changes)


def attach(host, extra: dict, **changes):
    ranks = {"tp_rank": 0, "tp_size": 2, "pp_rank": 0, "pp_size": 1, "attn_cp_rank": 0, "attn_cp_size": 1}
    config = HiCacheStorageConfig(
        **ranks,
        is_mla_model=isinstance(host, MLATokenToKVPoolHost),
        enable_storage_metrics=False,
        is_page_first_layout=host.layout == "page_first",
        model_name="model",
        extra_config=extra,
    )
    storage = StorageBackendFactory.create_backend("dynamic", dataclasses.replace(config, **changes), host)
    storage.register_mem_pool_host(host)
    storage.register_mem_host_pool_v2(host, PoolName.KV)
    storage.on_host_pools_registered()
    return storage


def slots(pages) -> torch.Tensor:
    return torch.cat([torch.arange(page * PAGE, (page + 1) * PAGE) for page in pages])


def contents(host, pages) -> list[bytes]:
    return [host.get_data_page(int(page) * PAGE).view(torch.uint8).numpy().tobytes() for page in pages]


@pytest.fixture
def extra(shared_pool):
    return extra_config(shared_pool, revision=uuid.uuid4().hex)


@pytest.mark.parametrize(
    ("kind", "layout"),
    [
        *(("mha", layout) for layout in ("layer_first", "page_first", "page_first_direct", "page_head")),
        *(("mla", layout) for layout in ("layer_first", "page_first", "page_first_direct")),
    ],
)
def test_pages_go_out_and_come_back_to_other_places(extra, kind, layout):
    source, target = host_pool(device_pool(kind), layout), host_pool(device_pool(kind), layout)
    writer, reader = backend(source, extra), backend(target, extra)
    keys = [f"page {n}" for n in range(128)]
    out_of, into, untouched = range(128), range(255, 0, -2), range(0, 256, 2)
    before = contents(target, untouched)

    assert reader.batch_exists(keys) == 0
    assert writer.batch_set_v1(keys, slots(out_of)) == [True] * 128
    assert writer.batch_set_v1(keys, slots(out_of)) == [True] * 128
    assert reader.batch_exists(keys) == 128
    assert reader.batch_get_v1(keys, slots(into)) == [True] * 128
    assert contents(target, into) == contents(source, out_of)
    assert contents(target, untouched) == before


@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float16])
@pytest.mark.parametrize(
    ("kind", "layout"),
    [
        *(("mha", layout) for layout in ("layer_first", "page_first", "page_first_direct", "page_head")),
        *(("mla", layout) for layout in ("layer_first", "page_first", "page_first_direct")),
    ],
)
def test_bfloat16_is_packed_by_its_channels(extra: dict, kind: str, layout: str, dtype: torch.dtype) -> None:
    source, target = (host_pool(device_pool(kind, dtype), layout) for _ in range(2))
    of_tokens = (source.size, source.page_num, PAGE)
    axes = [axis for axis, length in enumerate(source.kv_buffer.shape) if length in of_tokens]
    source.kv_buffer.view(torch.bfloat16).copy_(scaled_by_channel(source.kv_buffer.shape, axes))
    writer, reader = backend(source, extra), backend(target, extra)
    keys = [f"page {n}" for n in range(8)]
    assert writer.batch_set_v1(keys, slots(range(8))) == [True] * 8
    assert reader.batch_get_v1(keys, slots(range(8, 16))) == [True] * 8
    assert contents(target, range(8, 16)) == (saved := contents(source, range(8)))
    assert packed_bytes(writer._cache) == (sum(map(len, saved)) if dtype == torch.bfloat16 else 0)


def test_a_miss_ends_the_prefix(extra):
    storage = backend(host_pool(device_pool()), extra)
    storage.batch_set_v1(["a", "c"], slots([0, 1]))
    assert storage.batch_exists(["a", "b", "c"]) == 1
    assert storage.batch_get_v1(["a", "b", "c"], slots([2, 3, 4]))[:2] == [True, False]


def test_one_servers_change_of_role_leaves_the_fleets_cache(extra):
    switching, other = (backend(host_pool(device_pool()), extra) for _ in range(2))
    other.batch_set_v1(["a"], slots([0]))
    switching.clear()
    assert other.exists("a")


def test_every_setting_separates_servers_unless_it_is_harmless(extra, monkeypatch):
    host = host_pool(device_pool())
    backend(host, extra).batch_set_v1(["key"], slots([0]))
    assert backend(host, extra, {"port": 1234, "random_seed": 5, "max_running_requests": 3}).exists("key")
    assert not backend(host, extra, {"context_length": 1024}).exists("key")
    assert not backend(host, extra, {"quantization": "fp8"}).exists("key")
    assert not backend(host, extra, {"json_model_override_args": '{"rope_theta": 1}'}).exists("key")
    monkeypatch.setenv("SGLANG_SOMETHING_NEW", "1")
    assert not backend(host, extra).exists("key")


def test_the_same_model_in_another_folder_is_shared_only_if_that_is_vouched_for(extra, tmp_path):
    host, here = host_pool(device_pool()), {"served_model_name": "llama"}
    elsewhere = here | {"model_path": str(shutil.copytree(model_folder("llama").name, tmp_path / "copy"))}
    vouching = extra | {"kvtarn": extra["kvtarn"] | {"harmless": ["model"]}}
    for settings in (extra, vouching):
        backend(host, settings, here).batch_set_v1(["key"], slots([0]))
        assert backend(host, settings, elsewhere).exists("key") == (settings is vouching)
    assert not backend(host, vouching, elsewhere | {"served_model_name": "tuned"}).exists("key")


def test_state_of_equal_size_but_other_meaning_is_never_shared(shared_pool, extra):
    host = host_pool(device_pool())
    backend(host, extra).batch_set_v1(["key"], slots([0]))
    assert backend(host, extra).exists("key")
    assert not backend(host, extra, tp_rank=1).exists("key")
    assert not backend(host, extra, model_name="other").exists("key")
    assert not backend(host, extra_config(shared_pool, "other weights")).exists("key")
    assert not backend(host_pool(device_pool(), "page_first_direct"), extra).exists("key")
    assert not backend(host_pool(device_pool(dtype=torch.float16)), extra).exists("key")


def test_every_rank_reads_the_latent_state_that_one_rank_wrote(extra):
    host = host_pool(device_pool("mla"))
    backend(host, extra).batch_set_v1(["key"], slots([0]))
    assert backend(host, extra, tp_rank=1).exists("key")


def test_a_server_whose_weights_change_stops_using_the_pool(extra):
    storage = backend(host_pool(device_pool()), extra)
    storage.batch_set_v1(["old"], slots([0]))
    get_context().override("an update", weight_version="2")
    assert not storage.exists("old")
    assert storage.batch_set_v1(["new"], slots([0])) == storage.batch_get_v1(["old"], slots([0])) == [False]


@pytest.mark.parametrize(
    "update",
    [
        name
        for name in vars(WeightUpdater)
        if name.startswith(("update_weights", "load_weights", "begin_weight"))
    ],
)
def test_an_update_of_the_weights_that_names_no_version_ends_all_use_of_the_pool(extra, update, monkeypatch):
    """There is no model here, so each update fails, as one may after it has written some of the weights."""
    storage = backend(host := host_pool(device_pool()), extra)
    assert storage.batch_set_v1(["old"], slots([0])) == [True]
    with contextlib.suppress(TypeError, AttributeError):
        getattr(WeightUpdater, update)(None)
    for one in (storage, backend(host, extra)):
        assert not one.exists("old")
        assert one.batch_set_v1(["new"], slots([0])) == one.batch_get_v1(["old"], slots([0])) == [False]
    monkeypatch.setattr(_weights, "_changed", False)
    assert backend(host, extra).batch_exists(["old", "new"]) == 1


def test_weights_that_the_checker_fills_with_noise_end_all_use_of_the_pool(extra, monkeypatch):
    monkeypatch.setattr(_weights, "_changed", False)
    storage = backend(host_pool(device_pool()), extra)
    assert storage.batch_set_v1(["old"], slots([0])) == [True]
    model = torch.nn.Linear(4, 4).requires_grad_(False)
    WeightChecker(get_model=lambda: model).handle("reset_tensors", role="target")
    assert not storage.exists("old")
    assert storage.batch_set_v1(["new"], slots([0])) == [False]


def page_hashes(image: float | None = None, causal: bool = False, **brought) -> list[str]:
    """Of a request of four pages, as SGLang's tree names them. An image fills most of the first."""
    tokens = array("q", range(4 * PAGE))
    request = Req("request", "", tokens, SamplingParams(), **brought)
    if image is not None:
        item = MultimodalDataItem(
            modality=Modality.IMAGE, feature=torch.full((3, 8, 8), image), offsets=[(2, PAGE - 1)]
        )
        item.set_hash(7)  # A client's word for the image, the same for all.
        tokens[2:PAGE] = array("q", item.padding_sequence(PAGE - 2))
        request.multimodal_inputs = MultimodalInputs(mm_items=[item], causal_media_prefix=causal)
        request.media_prefix_enabled = causal
    request.bind_multimodal_cache_namespace()
    key = RadixKey(
        tokens, request.extra_key, cache_salt=request.cache_salt, media_identity=request.media_prefix_identity
    )
    return get_storage_hash_str(key, page_size=PAGE)


def test_keys_cover_what_a_request_brings(extra):
    storage = backend(host_pool(device_pool()), extra)
    # The same name and path, loaded twice while the server runs.
    adapters = [LoRARef(lora_name="latest", lora_path="/latest").lora_id for _ in range(2)]
    requests = [{}, {"cache_salt": "alice"}, {"cache_salt": "bob"}, {"extra_key": "alice"}]
    requests += [{"lora_id": adapter} for adapter in adapters]
    requests += [{"image": shade, "causal": False} for shade in (0.0, 1.0)]
    requests += [{"image": shade, "causal": True} for shade in (2.0, 3.0)]
    requests += [{"bidir_prefix_len": length} for length in (PAGE, 2 * PAGE)]
    for brought in requests:
        assert not any(storage.exists(page) for page in page_hashes(**brought)), brought
        storage.batch_set_v1(page_hashes(**brought), slots(range(4)))
        assert storage.batch_exists(page_hashes(**brought)) == 4, brought


def test_adapters_that_are_named_by_their_paths_are_refused(extra):
    """Or a server that restarts with a retrained adapter would restore the old one's state."""
    assert LoRARef.deterministic_id("latest", "/latest") == LoRARef.deterministic_id("latest", "/latest")
    host, sizes = host_pool(device_pool()), {"max_lora_rank": 8, "lora_target_modules": ["q_proj"]}
    with pytest.raises(ValueError, match="kvtarn.*has --lora-paths"):
        backend(host, extra, {"lora_paths": ["latest=/latest"]})
    backend(host, extra, {"enable_lora": True, **sizes})


def test_longrope_is_refused_where_the_rest_of_a_batch_would_decide_a_tokens_state(extra):
    host = host_pool(device_pool())
    rope = Phi3LongRoPEScaledRotaryEmbedding(
        64, 64, 4096, 1024, 10000, True, torch.float32, [1.0] * 32, [4.0] * 32
    )

    def key_of_token_100(beside: int) -> torch.Tensor:
        return rope(torch.tensor([100, beside]), torch.ones(2, 64), torch.ones(2, 64))[1][0]

    assert torch.equal(key_of_token_100(beside=0), key_of_token_100(beside=1023))
    assert not torch.allclose(key_of_token_100(beside=0), key_of_token_100(beside=2000), atol=0.1)
    with pytest.raises(ValueError, match="kvtarn.*Add --context-length 1024"):
        backend(host, extra, {"model": "phi3"})
    backend(host, extra, {"model": "phi3", "context_length": 1024})


def overriding(**config) -> dict:
    return {"json_model_override_args": json.dumps(config)}


@pytest.mark.parametrize(
    ("arguments", "reason"),
    [
        ({"model": "hrm"}, "has no radix cache"),
        ({"disable_radix_cache": True}, "has no radix cache"),
        (overriding(is_causal=False), "not causal"),
        (overriding(use_bidirectional_attention="all"), "not causal"),
        ({"model": "mllama"}, "has an encoder"),
        ({"is_embedding": True}, "makes embeddings or scores"),
        ({"enable_memory_saver": True}, "may discard its weights"),
        ({"enable_return_routed_experts": True}, "returns what each token chose"),
        ({"enable_return_indexer_topk": True}, "returns what each token chose"),
        ({"trust_mm_content_hashes": True}, "takes a client's word"),
        ({"hicache_storage_backend": None}, "was started without this backend"),
    ],
    ids=str,
)
def test_a_server_whose_hashes_may_not_name_its_state_is_refused(extra, arguments, reason):
    with pytest.raises(ValueError, match=f"kvtarn.*{reason}"):
        backend(host_pool(device_pool()), extra, arguments)


def test_dynamic_rope_is_refused_where_it_would_change_with_the_batch(extra, monkeypatch):
    monkeypatch.setenv("SGLANG_ALLOW_OVERWRITE_LONGER_CONTEXT_LEN", "1")
    rope = {"rope_type": "dynamic", "factor": 2.0, "rope_theta": 10000}
    gemma = {"model": "gemma3"} | overriding(
        rope_parameters={"full_attention": rope, "sliding_attention": rope}
    )
    with pytest.raises(ValueError, match="kvtarn.*Add --context-length 4096"):
        backend(host_pool(device_pool()), extra, gemma | {"context_length": 8192})
    backend(host_pool(device_pool()), extra, gemma | {"context_length": 4096})


def test_dynamic_rope_is_refused_in_a_model_of_transformers(extra, monkeypatch):
    monkeypatch.setenv("SGLANG_ALLOW_OVERWRITE_LONGER_CONTEXT_LEN", "1")
    llama = overriding(rope_parameters={"rope_type": "dynamic", "factor": 2.0, "rope_theta": 10000})
    host = host_pool(device_pool())
    with pytest.raises(ValueError, match="kvtarn.*Add --context-length 4096"):
        backend(host, extra, llama | {"model_impl": "transformers", "context_length": 8192})
    backend(host, extra, llama | {"model_impl": "transformers", "context_length": 4096})
    backend(host, extra, llama | {"context_length": 8192})


def test_attention_both_ways_within_an_image_is_accepted(extra):
    backend(host_pool(device_pool()), extra, overriding(use_bidirectional_attention="vision"))


@pytest.mark.parametrize(
    ("changes", "reason"),
    [
        ([{"dllm_algorithm": "LowConfidence"}], "not causal"),
        ([{"disaggregation_decode_enable_radix_cache": True}], "decodes with a radix cache"),
        (
            [{"hicache_storage_backend": None}, {"hicache_storage_backend": "dynamic"}],
            "started without this backend",
        ),
    ],
)
def test_diffusion_and_a_backend_that_is_attached_again_are_refused(extra, changes, reason):
    configure()
    for change in changes:
        get_context().override("the scheduler", **change)
    with pytest.raises(ValueError, match=f"kvtarn.*{reason}"):
        attach(host_pool(device_pool()), extra)


def test_weights_copied_from_a_peer_are_refused_unless_they_are_vouched_for(extra):
    configure()
    get_context().override("the scheduler", load_format="remote_instance")
    with pytest.raises(ValueError, match="kvtarn.*copies its weights from a peer"):
        attach(host_pool(device_pool()), extra)
    extra["kvtarn"]["harmless"] = ["copied_weights"]
    attach(host_pool(device_pool()), extra)


def test_gpus_with_different_formats_of_fp8_share_nothing(extra, monkeypatch):
    host = host_pool(device_pool(dtype=torch.float8_e4m3fn))
    assert backend(host, extra).batch_set_v1(["key"], slots([0])) == [True]
    assert attach(host, extra).exists("key")
    monkeypatch.setattr(torch.version, "hip", "7.0")
    monkeypatch.setattr("sglang.kernels.ops.quantization.fp8_kernel.fp8_dtype", torch.float8_e4m3fnuz)
    assert not attach(host, extra).exists("key")


def test_a_version_that_is_not_known_is_refused():
    code = "import sglang; sglang.__version__ = '1.0.3'; import kvtarn.engines.sglang"
    ended = subprocess.run([sys.executable, "-c", code], capture_output=True, text=True)
    assert "was tested with SGLang 1.0.1 and 1.0.2, and this is 1.0.3" in ended.stderr


def test_servers_with_different_numbers_of_ranks_share_pages_that_are_laid_out_by_head(extra):
    extra["kvtarn"]["head_shards"] = 4
    halves = [host_pool(device_pool(heads=2), "page_head") for _ in range(2)]
    for rank, half in enumerate(halves):
        assert backend(half, extra, tp_rank=rank).batch_set_v1(["a", "b"], slots([0, 1])) == [True, True]
    whole = host_pool(device_pool(heads=4), "page_head")
    assert backend(whole, extra, tp_size=1).batch_get_v1(["a", "b"], slots([0, 1])) == [True, True]
    expected = torch.cat([half.kv_buffer[:, :2] for half in halves], dim=2)  # [K or V, page, head, ...]
    assert torch.equal(whole.kv_buffer[:, :2].view(torch.uint8), expected.view(torch.uint8))


def test_hits_misses_bytes_and_waits_are_among_the_engines_metrics(extra):
    def values() -> list[float]:
        series = [("lookups_total", {"outcome": outcome}) for outcome in ("whole", "miss")]
        series += [("bytes_total", {"direction": direction}) for direction in ("stored", "loaded")]
        series += [("wait_seconds_count", {"call": "load"})]
        return [REGISTRY.get_sample_value(f"sglang:kvtarn_{name}", labels) or 0 for name, labels in series]

    storage, before = backend(host_pool(device_pool()), extra, enable_storage_metrics=True), values()
    storage.batch_set_v1(["a", "b"], slots([0, 1]))
    assert storage.exists("a") and not storage.exists("c")
    storage.batch_get_v1(["a"], slots([2]))
    page_bytes = 2 * LAYERS * PAGE * 2 * 64 * 2
    assert [now - old for now, old in zip(values(), before, strict=True)] == [
        1,
        1,
        2 * page_bytes,
        page_bytes,
        1,
    ]
    stats = storage.get_stats()
    assert (stats.backup_pgs, stats.prefetch_pgs) == ([2], [1])


def test_what_it_cannot_store_in_full_is_refused(extra):
    host = host_pool(device_pool())
    novel = type("Novel", (MHATokenToKVPoolHost,), {})
    with pytest.raises(ValueError, match="in full: it has a host pool of type Novel"):
        backend(host, extra).register_mem_host_pool_v2(host_pool(device_pool(), cls=novel), PoolName.SWA)
    with pytest.raises(ValueError, match="in full: it has a MambaPoolHost whose pages cannot be addressed"):
        backend(host, extra).register_mem_host_pool_v2(mamba_pool(torch.zeros(9, 4)), PoolName.MAMBA)
    with pytest.raises(ValueError, match="interface_v1"):
        backend(host, extra | {"interface_v1": 0})
    with pytest.raises(ValueError, match="the untested host layout page_first_kv_split"):
        (split := host_pool(device_pool("mla"))).layout = "page_first_kv_split"
        backend(split, extra)
    with pytest.raises(ValueError, match="the unified key scheme"):
        backend(host, extra, unified_suffixes=["suffix"])


def scrambled(pool):
    for buffer in pool.get_hybrid_pool_buffer():
        buffer.view(torch.uint8).random_()
    return pool


def mamba_pool(*other_state: torch.Tensor, **options):
    states = MambaStateBufferInfo(
        temporal=torch.zeros(3, 9, 2, 16, 16),
        conv=(torch.zeros(3, 9, 96, 3, dtype=torch.bfloat16),),
        extra_checkpoint_buffers=other_state,
    )
    return scrambled(
        MambaPoolHost(states, 2, 0, device_capacity=8, pin_memory=False, layout="page_first", **options)
    )


def indexer_pool():
    layout = IndexKeyLayout.PAGED_FP8_KEYS_WITH_SCALES
    buffers = tuple(torch.zeros(TOKENS // PAGE, layout.page_bytes(PAGE), dtype=torch.uint8) for _ in range(2))
    pool = DSAIndexerPoolHost(
        IndexKeyBufferInfo(page_size=PAGE, buffers=buffers, compress_ratio=1, key_layout=layout),
        layer_mapping={0: 0, 1: 1},
        target_device_layer_num=2,
        num_host_pages=2 * TOKENS // PAGE,
        transfer_page_size=PAGE,
        layout="page_first",
        buffer_device="cpu",
        dtype=torch.bfloat16,
        pin_memory=False,
    )
    return scrambled(pool)


def test_keys_and_values_of_unequal_size_come_back(extra):
    source, target = (
        host_pool(device_pool(v_head_dim=32), cls=AsymmetricMHATokenToKVPoolHost) for _ in range(2)
    )
    assert backend(source, extra).batch_set_v1(["a"], slots([0])) == [True]
    assert backend(target, extra).batch_get_v1(["a"], slots([3])) == [True]
    for out_of, into in zip(source.get_hybrid_pool_buffer(), target.get_hybrid_pool_buffer(), strict=True):
        assert torch.equal(into[slots([3])].view(torch.uint8), out_of[slots([0])].view(torch.uint8))


@pytest.mark.skipif(sglang.__version__ == "1.0.1", reason="it has no --hicache-mamba-dtype")
def test_a_recurrent_state_in_eight_bits_comes_back_with_its_scales(extra):
    pools = [mamba_pool(temporal_quant="int8"), mamba_pool(temporal_quant="int8"), mamba_pool()]
    writer, reader, unpacked = storages = [backend(host_pool(device_pool()), extra) for _ in pools]
    for storage, pool in zip(storages, pools, strict=True):
        storage.register_mem_host_pool_v2(pool, PoolName.MAMBA)
    out_of, into = ([PoolTransfer(PoolName.MAMBA, torch.tensor([slot]), keys=["a"])] for slot in (1, 3))
    assert writer.batch_set_v2(out_of) == reader.batch_get_v2(into) == {PoolName.MAMBA: [True]}
    assert torch.equal(pools[1].get_data_page(3), pools[0].get_data_page(1))
    assert unpacked.batch_get_v2(into) == {PoolName.MAMBA: [False]}


def test_beside_latent_attention_ranks_share_an_indexer_and_not_a_recurrent_state(extra):
    ranks = [backend(host_pool(device_pool("mla")), extra, tp_rank=rank) for rank in range(2)]
    for storage in ranks:
        storage.register_mem_host_pool_v2(indexer_pool(), PoolName.INDEXER)
        storage.register_mem_host_pool_v2(mamba_pool(), PoolName.MAMBA)
    index = PoolTransfer(PoolName.INDEXER, slots([0]), keys=["a"])
    state = PoolTransfer(
        PoolName.MAMBA, torch.tensor([0]), keys=["a"], hit_policy=PoolHitPolicy.TRAILING_PAGES
    )
    ranks[0].batch_set_v1(["a"], slots([0]))
    ranks[0].batch_set_v2([index, state])
    assert [storage.batch_exists_v2(["a"], [index]).kv_hit_pages for storage in ranks] == [1, 1]
    assert [storage.batch_exists_v2(["a"], [index, state]).kv_hit_pages for storage in ranks] == [1, 0]


def test_a_hit_ends_only_where_a_whole_window_does(extra):
    storage, keys = backend(host_pool(device_pool()), extra), [f"page {n}" for n in range(10)]
    storage.register_mem_host_pool_v2(host_pool(device_pool()), PoolName.SWA)
    storage.batch_set_v1(keys[:9], slots(range(9)))
    stored = [0, 3, 4, 5, 7, 9]
    storage.batch_set_v2([PoolTransfer(PoolName.SWA, slots(stored), keys=[keys[n] for n in stored])])
    window = PoolTransfer(PoolName.SWA, keys=["any", "two"], hit_policy=PoolHitPolicy.TRAILING_PAGES)
    result = storage.batch_exists_v2(keys, [window])
    assert (result.kv_hit_pages, result.restorable_prefix_pages) == (6, [1, 5, 6])


class Scheduler:
    """Drives a HiCacheController and its threads, as SGLang's scheduler does."""

    def __init__(self, extra: dict) -> None:
        device = device_pool()
        self.host = host_pool(device)
        allocator = PagedTokenToKVPoolAllocator(TOKENS, PAGE, torch.bfloat16, "cpu", device, False)
        options = {"storage_backend": "dynamic", "model_name": "model", "storage_backend_extra_config": extra}
        world = torch.distributed.group.WORLD
        self.controller = HiCacheController(allocator, self.host, PAGE, world, threading.Event(), **options)

    def back_up(self, tokens: array) -> int:
        """Stores the host pool's first pages as the state of `tokens`, and returns how many it stored."""
        hashes = self.controller.get_hash_str(tokens, None, page_size=PAGE)
        self.controller.write_storage(torch.arange(len(tokens)), tokens, hashes)
        return self.controller.ack_backup_queue.get(timeout=PATIENCE_S).completed_tokens

    def prefetch(self, tokens: array) -> int:
        """Fetches into the host pool's first pages, and returns how many tokens it fetched."""
        self.controller.prefetch("request", tokens)
        operation = self.controller.prefetch_hit_queue.get(timeout=PATIENCE_S)
        operation.host_indices = torch.arange(operation.storage_hit_count)
        self.controller.prefetch_buffer.put(operation)
        fetched = 0
        while not (ack := self.controller.ack_prefetch_queue.get(timeout=PATIENCE_S)).completed_req:
            fetched = ack.completed_tokens
        return fetched


class HybridScheduler:
    """Likewise a HybridCacheController, for a model with a window, a recurrent state and an indexer at
    once."""

    WINDOW_PAGES = 3

    def __init__(self, extra: dict) -> None:
        device = device_pool()
        self.pools = {
            PoolName.KV: host_pool(device),
            PoolName.SWA: host_pool(device_pool()),
            PoolName.MAMBA: mamba_pool(),
            PoolName.INDEXER: indexer_pool(),
        }
        entries = [
            PoolEntry(name, pool, device, int, name == PoolName.KV) for name, pool in self.pools.items()
        ]
        allocator = PagedTokenToKVPoolAllocator(TOKENS, PAGE, torch.bfloat16, "cpu", device, False)
        options = {"storage_backend": "dynamic", "model_name": "model", "storage_backend_extra_config": extra}
        world = torch.distributed.group.WORLD
        self.controller = HybridCacheController(
            allocator, HostPoolGroup(entries), PAGE, world, threading.Event(), **options
        )

    def side_transfers(self, hashes: list[str]) -> list[PoolTransfer]:
        trailing = {"hit_policy": PoolHitPolicy.TRAILING_PAGES}
        return [
            PoolTransfer(
                PoolName.SWA, slots(range(self.WINDOW_PAGES)), keys=hashes[-self.WINDOW_PAGES :], **trailing
            ),
            PoolTransfer(PoolName.MAMBA, torch.tensor([1]), keys=hashes[-1:], **trailing),
            PoolTransfer(PoolName.INDEXER, indices_from_pool=PoolName.KV),
        ]

    def back_up(self, tokens: array) -> int:
        hashes = self.controller.get_hash_str(tokens, None, page_size=PAGE)
        self.controller.write_storage(
            torch.arange(len(tokens)), tokens, hashes, [], self.side_transfers(hashes)
        )
        return self.controller.ack_backup_queue.get(timeout=PATIENCE_S).completed_tokens

    def prefetch(self, tokens: array) -> int:
        sides = self.side_transfers(["not yet known"] * self.WINDOW_PAGES)
        self.controller.prefetch(CacheRequestHandle("request", 0), tokens, extra_pools=sides)
        operation = self.controller.prefetch_hit_queue.get(timeout=PATIENCE_S)
        operation.host_indices = torch.arange(operation.storage_hit_count)
        self.controller.prefetch_buffer.put(operation)
        while not self.controller.ack_prefetch_queue.get(timeout=PATIENCE_S).completed_req:
            pass
        return operation.storage_hit_count

    def state(self, pages: int) -> list:
        counts = {PoolName.KV: pages, PoolName.INDEXER: pages, PoolName.SWA: self.WINDOW_PAGES}
        recurrent = self.pools[PoolName.MAMBA].get_data_page(1).tolist()
        return [recurrent, *(contents(self.pools[name], range(count)) for name, count in counts.items())]


@pytest.fixture
def new_scheduler(monkeypatch):
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    configure()
    torch.distributed.init_process_group("gloo", store=torch.distributed.HashStore(), rank=0, world_size=1)
    made = []

    def make(extra: dict, cls=Scheduler):
        made.append(cls(extra))
        return made[-1]

    yield make
    for scheduler in made:
        scheduler.controller.detach_storage_backend()
    torch.distributed.destroy_process_group()


def test_a_batch_is_named_as_in_its_whole_prompt_for_work_that_does_not_grow_with_its_place(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    pages = [f"page {n}" for n in range(2 * kvtarn.MAX_KEYS_PER_CALL)]
    whole, names, grouped = kvtarn.group_keys(pages), _names.PageNames(has_prefixes=True), []
    assert all(names.of(pages[n : n + 40], pages[:n]) == whole[n : n + 40] for n in range(100))
    monkeypatch.setattr(
        _names, "group_keys", lambda keys: grouped.append(len(keys)) or kvtarn.group_keys(keys)
    )
    prefixes = _names.Prefixes(names, list)
    for n in range(0, len(pages), 250):
        assert prefixes.keys(pages[:n]) == whole[:n][-kvtarn.MAX_KEYS_PER_CALL :]
    assert sum(grouped) < 2 * len(pages)
    for other in (pages[:-7], pages[:50], ["another", "prompt"], pages):
        assert prefixes.keys(other) == kvtarn.group_keys(other)[-kvtarn.MAX_KEYS_PER_CALL :]


def test_pages_are_grouped_alike_wherever_a_batch_begins(extra: dict) -> None:
    passing = {"hicache_storage_backend_extra_config": '{"hicache_storage_pass_prefix_keys": true}'}
    source, target = (host_pool(device_pool("mha"), "page_first") for _ in range(2))
    writer, reader = backend(source, extra, passing), backend(target, extra, passing)
    pages = [f"page {n}" for n in range(40)]

    def after(count: int) -> HiCacheStorageExtraInfo:
        return HiCacheStorageExtraInfo(prefix_keys=pages[:count] or None)

    for first, end in [(0, 5), (5, 21), (21, 40)]:
        assert all(writer.batch_set_v1(pages[first:end], slots(range(first, end)), after(first)))
    assert all(writer._cache.lookup(writer._pages[PoolName.KV].keys(kvtarn.group_keys(pages))).result())
    assert reader.batch_exists(pages[3:], after(3)) == 37
    # SGLang drops the head of a hit that has reached the device meanwhile, and leaves the prefix as it was.
    assert all(reader.batch_get_v1(pages[10:], slots(range(30)), after(3)))
    assert contents(target, range(30)) == contents(source, range(10, 40))


def test_grouped_pages_load_without_a_lookup(extra: dict) -> None:
    """SGLang asks nothing about the pages before an earlier hit, when they have since left its own cache."""
    passing = {"hicache_storage_backend_extra_config": '{"hicache_storage_pass_prefix_keys": true}'}
    source, target = (host_pool(device_pool("mha"), "page_first") for _ in range(2))
    pages = [f"page {n}" for n in range(40)]
    assert all(backend(source, extra, passing).batch_set_v1(pages, slots(range(40))))
    before = HiCacheStorageExtraInfo(prefix_keys=pages[:3])
    assert all(backend(target, extra, passing).batch_get_v1(pages[3:], slots(range(37)), before))
    assert contents(target, range(37)) == contents(source, range(3, 40))


def test_the_pool_sends_latent_attention_once_for_all_ranks(extra: dict, shared_pool: Pool) -> None:
    hosts = [host_pool(device_pool("mla"), "page_first") for _ in range(4)]
    ranks = [backend(host, extra, tp_rank=rank, tp_size=4) for rank, host in enumerate(hosts)]
    pages, saved = [f"page {n}" for n in range(16)], contents(hosts[0], range(16))
    assert all(ranks[0].batch_set_v1(pages, slots(range(16))))
    before = shared_pool.total("payload_bytes_sent")
    for rank, host in zip(ranks, hosts, strict=True):
        assert all(rank.batch_get_v1(pages, slots(range(16, 32))))
        assert contents(host, range(16, 32)) == saved
    assert 1 <= (shared_pool.total("payload_bytes_sent") - before) / sum(map(len, saved)) <= 1.1


def test_one_controller_prefetches_what_another_backed_up(new_scheduler, extra):
    first, second = new_scheduler(extra), new_scheduler(extra)
    prompt = array("q", range(200 * PAGE))
    assert first.back_up(prompt[: 150 * PAGE]) == 150 * PAGE
    assert second.prefetch(prompt) == 150 * PAGE
    assert contents(second.host, range(150)) == contents(first.host, range(150))


def test_small_pages_move_in_few_calls(new_scheduler: Any, extra: dict) -> None:
    def calls() -> list[float]:
        name = "sglang:kvtarn_wait_seconds_count"
        return [REGISTRY.get_sample_value(name, {"call": call}) or 0 for call in ("save", "load")]

    scheduler, prompt, before = new_scheduler(extra), array("q", range(400 * PAGE)), calls()
    assert scheduler.back_up(prompt) == scheduler.prefetch(prompt) == len(prompt)
    assert calls() == [count + 1 for count in before]


def test_a_hybrid_controller_prefetches_every_pool_up_to_the_last_checkpoint(new_scheduler, extra):
    first, second = (new_scheduler(extra, HybridScheduler) for _ in range(2))
    prompt = array("q", range(200 * PAGE))
    assert first.back_up(prompt[: 150 * PAGE]) == 150 * PAGE
    assert (
        second.controller.storage_backend.batch_exists(first.controller.get_hash_str(prompt, None, PAGE))
        == 150
    )
    assert second.state(150) != first.state(150)
    assert second.prefetch(prompt) == 150 * PAGE
    assert second.state(150) == first.state(150)
    assert second.prefetch(prompt[: 149 * PAGE]) == 0


@pytest.mark.parametrize("outage", [all_paused, all_stopped])
def test_the_controller_sees_an_outage_as_misses_and_recovers(new_scheduler, shared_pool, outage, caplog):
    scheduler = new_scheduler(extra_config(shared_pool, outage.__name__, timeout=1))
    prompt = array("q", range(4 * PAGE))
    with outage(shared_pool):
        assert scheduler.back_up(prompt) == 0
        assert [scheduler.prefetch(prompt) for _ in range(5)] == [0] * 5
    wait_until(
        lambda: scheduler.back_up(prompt) == scheduler.prefetch(prompt) == len(prompt), "it reconnects"
    )
    assert not [record for record in caplog.records if record.exc_info]
