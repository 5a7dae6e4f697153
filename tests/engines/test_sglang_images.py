"""Attention both ways within an image. Its kernels need a GPU, so these run SGLang's masks and tree."""

from collections.abc import Sequence
from types import SimpleNamespace
from typing import Any

import pytest
import torch
from harness import Pool
from test_sglang import PAGE, backend, device_pool, extra_config, host_pool, overriding

# isort: split

from sglang.srt.managers.req_types import MM_PAD_SHIFT_VALUE
from sglang.srt.mem_cache import unified_radix_cache
from sglang.srt.models import gemma3_mm

TEXT, IMAGE = [7] * 2 * PAGE, [MM_PAD_SHIFT_VALUE + 5] * 4 * PAGE


def test_the_end_of_a_step_changes_what_an_image_attends_to(monkeypatch: pytest.MonkeyPatch) -> None:
    attention = object.__new__(gemma3_mm.TritonAttnBackend)
    attention.forward_metadata = SimpleNamespace()
    monkeypatch.setattr(gemma3_mm, "get_attn_backend", lambda: attention)
    media = SimpleNamespace(mm_items=[SimpleNamespace(is_image=lambda: True, offsets=[(2, 7)])])

    def seen_by_token_5(start: int) -> int:
        batch = SimpleNamespace(forward_mode=gemma3_mm.ForwardMode.EXTEND, batch_size=1, mm_inputs=[media])
        batch.extend_prefix_lens, batch.extend_seq_lens = [start], [10 - start]
        gemma3_mm.Gemma3ForConditionalGeneration.prepare_attn_masks(None, batch, torch.zeros(1), torch.bool)
        return int(attention.forward_metadata.custom_mask.view(-1, 10)[5 - start].sum())

    assert (seen_by_token_5(start=0), seen_by_token_5(start=4)) == (8, 6)


class AskedForError(Exception):
    """Ends a prefetch once it has chosen its tokens."""


@pytest.mark.parametrize(
    ("arguments", "attends_both_ways"),
    [
        ({"model": "gemma3_vision", "attention_backend": "triton"}, True),
        ({"model": "gemma3_vision", "attention_backend": "torch_native"}, False),
        (overriding(use_bidirectional_attention="vision") | {"attention_backend": "triton"}, True),
        ({"attention_backend": "triton"}, False),
    ],
)
def test_a_hit_ends_before_an_image_that_attends_both_ways(
    shared_pool: Pool, monkeypatch: pytest.MonkeyPatch, arguments: dict[str, Any], *, attends_both_ways: bool
) -> None:
    backend(host_pool(device_pool()), extra_config(shared_pool, "images"), arguments)
    tree = object.__new__(unified_radix_cache.UnifiedRadixCache)
    vars(tree).update(
        cache_controller=SimpleNamespace(get_prefetch_submission=lambda _: None),
        storage_prefetch_retries=SimpleNamespace(cancel=lambda _: None),
        tree_core=SimpleNamespace(
            enable_storage=True, is_eagle=False, prefetch_anchor_info=lambda _: (None, None)
        ),
        _storage_prefetch_wait={},
        ongoing_prefetch={},
        host_memory_mode="cache",
        buffer_pipeline=None,
    )

    def key(tokens: Sequence[int], **_: Any) -> None:
        raise AskedForError(tokens)

    def asked_for(matched: list[int], new: list[int]) -> Any:
        request = unified_radix_cache.CacheRequestHandle("request", 0)
        with pytest.raises(AskedForError) as asked:
            tree.prefetch_from_storage(request, 0, new, matched_prefix_tokens=matched)
        return asked.value.args[0]

    monkeypatch.setattr(unified_radix_cache, "RadixKey", key)
    assert asked_for(TEXT, TEXT) == TEXT
    assert asked_for([], TEXT + IMAGE + TEXT) == (TEXT if attends_both_ways else TEXT + IMAGE + TEXT)
    assert asked_for(TEXT + IMAGE, TEXT) == ([] if attends_both_ways else TEXT)
