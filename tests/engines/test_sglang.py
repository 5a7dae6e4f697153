"""SGLang's own cache controller, backend factory and host pools, on the CPU. Its server needs a GPU."""

import dataclasses
import threading
import uuid
from array import array

import pytest
import torch
from harness import PATIENCE_S, all_paused, all_stopped, wait_until
from sglang.srt.managers.cache_controller import HiCacheController
from sglang.srt.mem_cache.allocator import PagedTokenToKVPoolAllocator
from sglang.srt.mem_cache.hicache_storage import HiCacheStorageConfig, PoolName
from sglang.srt.mem_cache.memory_pool import MHATokenToKVPool, MLATokenToKVPool
from sglang.srt.mem_cache.pool_host.mha import AsymmetricMHATokenToKVPoolHost, MHATokenToKVPoolHost
from sglang.srt.mem_cache.pool_host.mla import MLATokenToKVPoolHost
from sglang.srt.mem_cache.storage import StorageBackendFactory
from sglang.srt.runtime_context import SpawnRanks, publish
from sglang.srt.server_args import ServerArgs

PAGE = 16
LAYERS = 8
TOKENS = 4096
SIZES = {"pin_memory": False, "device_capacity_tokens": TOKENS, "start_layer": 0, "end_layer": LAYERS}


def device_pool(kind: str = "mha", dtype: torch.dtype = torch.bfloat16, **options):
    if kind == "mla":
        return MLATokenToKVPool(TOKENS, PAGE, dtype, 64, 16, LAYERS, "cpu", False)
    return MHATokenToKVPool(TOKENS, PAGE, dtype, 2, 64, LAYERS, "cpu", False, **options)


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


def backend(host, extra: dict, arguments: dict | None = None, **changes):
    publish(
        ServerArgs(model_path="dummy", **arguments or {}), role="scheduler", ranks=SpawnRanks(world_rank=0)
    )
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


def test_what_it_cannot_store_in_full_is_refused(extra):
    host = host_pool(device_pool())
    with pytest.raises(ValueError, match="in full: it has a side pool, mamba"):
        backend(host, extra).register_mem_host_pool_v2(host, PoolName.MAMBA)
    with pytest.raises(ValueError, match="in full: it has a host pool of type Asymmetric"):
        backend(host_pool(device_pool(v_head_dim=32), cls=AsymmetricMHATokenToKVPoolHost), extra)
    with pytest.raises(ValueError, match="interface_v1"):
        backend(host, extra | {"interface_v1": 0})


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


@pytest.fixture
def new_scheduler(monkeypatch):
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    publish(ServerArgs(model_path="dummy"), role="scheduler", ranks=SpawnRanks(world_rank=0))
    torch.distributed.init_process_group("gloo", store=torch.distributed.HashStore(), rank=0, world_size=1)
    made = []

    def make(extra: dict) -> Scheduler:
        made.append(Scheduler(extra))
        return made[-1]

    yield make
    for scheduler in made:
        scheduler.controller.detach_storage_backend()
    torch.distributed.destroy_process_group()


def test_one_controller_prefetches_what_another_backed_up(new_scheduler, extra):
    first, second = new_scheduler(extra), new_scheduler(extra)
    prompt = array("q", range(200 * PAGE))
    assert first.back_up(prompt[: 150 * PAGE]) == 150 * PAGE
    assert second.prefetch(prompt) == 150 * PAGE
    assert contents(second.host, range(150)) == contents(first.host, range(150))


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
