"""Corrects what SGLang's radix tree asks of a backend, which itself sees only the hashes of pages."""

import functools
import inspect
from collections.abc import Callable, Sequence
from typing import Any

from sglang.srt.managers.req_types import MM_PAD_SHIFT_VALUE
from sglang.srt.mem_cache.unified_radix_cache import UnifiedRadixCache
from sglang.srt.runtime_context import attention_backends, process_model_config

# With these, SGLang's attention is causal within an image, whatever the model asks for.
_CAUSAL_BACKENDS = ("flashinfer", "trtllm_mha", "torch_native", "intel_amx")


@functools.cache
def watch_prefetches() -> None:
    UnifiedRadixCache.get_prefix_hash_values = _pages_through
    UnifiedRadixCache.prefetch_from_storage = ending_before_images(UnifiedRadixCache.prefetch_from_storage)


def _pages_through(tree: Any, node: Any) -> list[str]:
    """The prefix of a lookup that goes on from `node`. SGLang leaves out that node's own pages, though a
    save's prefix has them, and a page's name depends on its place."""
    return [*tree.tree_core.get_prefix_hash_values(node), *tree.tree_core.get_hash_values(node)]


def ending_before_images(prefetch: Callable[..., Any]) -> Callable[..., Any]:
    """SGLang attends both ways within an image only if one step computes all of it. The state from there on
    then depends on where a step or a hit happened to end, which no key names."""
    signature = inspect.signature(prefetch)

    @functools.wraps(prefetch)
    def wrapped(*arguments: Any, **options: Any) -> Any:
        if not _attends_within_images():
            return prefetch(*arguments, **options)
        call = signature.bind(*arguments, **options)
        matched, new = call.arguments.get("matched_prefix_tokens") or (), call.arguments["new_input_tokens"]
        length = _leading_text(new) if _leading_text(matched) == len(matched) else 0
        call.arguments["new_input_tokens"] = new[:length]
        return prefetch(*call.args, **call.kwargs)

    return wrapped


def _attends_within_images() -> bool:
    model, (backend, _) = process_model_config(), attention_backends()
    if model.hf_config.model_type == "gemma3":
        return backend not in (*_CAUSAL_BACKENDS, "fa3", "fa4")
    asks = getattr(model.hf_text_config, "use_bidirectional_attention", None) == "vision"
    return asks and backend not in _CAUSAL_BACKENDS


def _leading_text(tokens: Sequence[int]) -> int:
    return next((n for n, token in enumerate(tokens) if token >= MM_PAD_SHIFT_VALUE), len(tokens))
