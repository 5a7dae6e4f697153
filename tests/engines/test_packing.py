"""Packing in vLLM's adapter, on made-up state and on a pretrained model's."""

import contextlib
import os
import uuid
from collections.abc import Callable, Sequence
from pathlib import Path

import pytest
import torch
from harness import PATIENCE_S, Pool, wait_until
from kvtarn.engines._cache import Cache, Settings
from kvtarn.engines._metrics import Tally
from kvtarn.engines._mover import Load, Loader, Save, Saver
from kvtarn.engines._paged import BlockGroup, Chunk, Mark, Ring
from made_up_state import packed_bytes, scaled_by_channel
from transformers import AutoModel, AutoTokenizer
from vllm_server import AS_ON_A_GPU, Server, connector, running

CPU = torch.device("cpu")
BLOCK_TOKENS, CHUNK_BLOCKS = 16, 16
DOCS = Path(__file__).parents[2] / "docs"


def ring_of(layers: Sequence[torch.Tensor], shards: int) -> Ring:
    """Each layer is [block, kernel's block, head, token, width]."""
    group = BlockGroup(layers, [bytes([shard]) for shard in range(shards)])
    size = group.block_bytes * CHUNK_BLOCKS
    return Ring([group], CPU, size, 8 * size)


def round_trip(pool: Pool, layers: Sequence[torch.Tensor], shards: int, *, packing: bool = True) -> int:
    """Checks that every bit comes back, and returns how many bytes were packed."""
    settings = Settings(address=pool.address, revision="r", timeout=PATIENCE_S, packing=packing)
    starts = range(0, len(layers[0]), CHUNK_BLOCKS)
    chunks = [Chunk(b"%d" % n, 0, CHUNK_BLOCKS, list(range(n, n + CHUNK_BLOCKS))) for n in starts]
    back = [torch.zeros_like(layer) for layer in layers]
    with contextlib.closing(Cache(settings, uuid.uuid4().hex)) as cache:
        with contextlib.closing(Saver(cache, ring_of(layers, shards), Tally(), PATIENCE_S)) as saver:
            saver.start(save := Save(0, chunks, [], Mark(CPU)))
            assert save.ended.wait(PATIENCE_S)
        with contextlib.closing(Loader(cache, ring_of(back, shards), Tally(), PATIENCE_S)) as loader:
            loader.start(load := Load("prompt", chunks, Mark(CPU), None))
            wait_until(loader.take_results, "the load ends")
        assert load.outcome == "whole"
        assert torch.equal(torch.stack(back).view(torch.uint8), torch.stack(list(layers)).view(torch.uint8))
        return packed_bytes(cache)


@pytest.mark.parametrize(("kernel_blocks", "shards"), [(1, 1), (1, 4), (2, 2)])
def test_each_value_meets_its_own_channel(shared_pool: Pool, kernel_blocks: int, shards: int) -> None:
    state = scaled_by_channel((3, 2 * CHUNK_BLOCKS, kernel_blocks, 4, BLOCK_TOKENS, 160), [1, 2, 4])
    assert round_trip(shared_pool, list(state), shards) == state.nbytes


def test_other_types_stay_raw_and_so_does_all_with_packing_off(shared_pool: Pool) -> None:
    state = scaled_by_channel((3, CHUNK_BLOCKS, 1, 4, BLOCK_TOKENS, 128), [1, 4])
    assert round_trip(shared_pool, list(state.view(torch.float16)), 1) == 0
    assert round_trip(shared_pool, list(state), 1, packing=False) == 0


def test_layers_of_two_widths_have_no_layout() -> None:
    layers = [scaled_by_channel((CHUNK_BLOCKS, 1, 1, BLOCK_TOKENS, width), [0, 3]) for width in (576, 128)]
    assert BlockGroup(layers, [b""]).layout is None


def test_a_pretrained_models_state_takes_under_092_bytes_a_byte_with_parity(
    make_pool: Callable[..., Pool],
) -> None:
    folder = os.environ["PRETRAINED_MODEL"]
    text = (DOCS / "promises.md").read_text()
    tokens = AutoTokenizer.from_pretrained(folder)(text, return_tensors="pt").input_ids[:, :1024]
    with torch.inference_mode():
        model = AutoModel.from_pretrained(folder, dtype=torch.bfloat16)
        computed = model(tokens, use_cache=True).past_key_values.layers
    # As vLLM's kernels for GPUs keep it.
    layers = [
        torch.cat([one.keys, one.values], -1).unflatten(2, (-1, BLOCK_TOKENS)).movedim(2, 0).contiguous()
        for one in computed
    ]
    raw_bytes, pool = sum(layer.nbytes for layer in layers), make_pool(meta=1, nodes=6)
    assert round_trip(pool, layers, 1) == raw_bytes
    assert 0.89 < pool.total("memory_used_bytes") / raw_bytes <= 0.92


@pytest.mark.parametrize(("block_tokens", "length", "hit"), [(128, 1100, 1024), (32, 490, 480)])
def test_vllm_packs_by_default_and_answers_as_it_did(
    block_tokens: int, length: int, hit: int, make_pool: Callable[..., Pool], tmp_path: Path
) -> None:
    """Nearly half of the second prompt is a tail."""
    model, pool = Path(os.environ["PRETRAINED_MODEL"]), make_pool(meta=1, nodes=6)
    prompt = AutoTokenizer.from_pretrained(model)((DOCS / "promises.md").read_text()).input_ids[:length]
    settings = connector(pool.address, wait_for_saves=True, staging_mib=64, timeout=60, lookup_timeout=30)
    flags = "--dtype=bfloat16", f"--block-size={block_tokens}"
    with running(Server(model, tmp_path / "log", settings, *flags, **AS_ON_A_GPU)) as (server,):
        server.ask(prompt)
        from_its_own_cache = server.ask(prompt)
        server.forget()
        assert server.ask(prompt) == from_its_own_cache
        assert from_its_own_cache.cached_tokens == hit
        raw_bytes = server.metric("kvtarn_bytes_total", "loaded")
        assert server.metric("kvtarn_packing_bytes_total", "packed") >= raw_bytes
    assert 0.89 < pool.total("memory_used_bytes") / raw_bytes < 0.95
