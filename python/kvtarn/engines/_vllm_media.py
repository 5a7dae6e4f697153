"""A plug-in for vLLM's front end, by which a connector knows the media that are named by their contents.

vLLM's block hashes cover a medium's `identifier`. That is a hash of its contents, unless the client has given
a `uuid` or a hash of its own, and the scheduler cannot tell which. The front end can, so it says so in a
prefix. It also keeps a client's name from taking a hash's place in vLLM's cache of processed media.

vLLM loads this in every process of every version, so it imports no adapter, and changes nothing for a server
that does not use kvtarn.
"""

import functools
from collections.abc import Callable
from typing import Any

TESTED_VERSIONS = ("0.32", "0.36")
_BY_CONTENTS = "contents:"
_BY_CLIENT = "client:"
_GIVEN = "given:"


class _Rendered(str):
    """A name under which this front end has itself processed a medium."""


class _Hashed(_Rendered):
    """One that no client had a say in."""


def is_named_by_contents(feature: Any) -> bool:
    """Without the plug-in the two fields are equal, whatever a client sends."""
    return bool(feature.identifier == f"{_BY_CONTENTS}{feature.mm_hash}")


@functools.cache
def register() -> None:
    import vllm

    if ".".join(vllm.__version__.split(".")[:2]) not in TESTED_VERSIONS:
        return
    from vllm.renderers.base import BaseRenderer
    from vllm.v1.engine.input_processor import InputProcessor

    BaseRenderer._process_multimodal = _noting_origins(BaseRenderer._process_multimodal)
    InputProcessor.process_inputs = _marking_identifiers(InputProcessor.process_inputs)


def _applies(config: Any) -> bool:
    """A separate encoder must agree on the identifiers, and need not have the plug-in."""
    return "kvtarn" in repr(config.kv_transfer_config).lower() and config.ec_transfer_config is None


def _noting_origins(process: Callable[..., Any]) -> Callable[..., Any]:
    from vllm.multimodal.parse import parse_mm_uuids

    @functools.wraps(process)
    def wrapped(self: Any, prompt: Any, mm_data: Any, mm_uuids: Any, *args: Any, **options: Any) -> Any:
        if not _applies(self.config):
            return process(self, prompt, mm_data, mm_uuids, *args, **options)
        uuids = {
            kind: [None if name is None else _BY_CLIENT + name for name in names]
            for kind, names in parse_mm_uuids(mm_uuids).items()
        }
        inputs = process(self, prompt, mm_data, uuids, *args, **options)
        # For the request as a whole, since a model's processor may reorder media, or derive one from another.
        origin = _Rendered if any(any(names) for names in uuids.values()) else _Hashed
        inputs["mm_hashes"] = {kind: list(map(origin, names)) for kind, names in inputs["mm_hashes"].items()}
        return inputs

    return wrapped


def _marking_identifiers(process: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(process)
    def wrapped(self: Any, *args: Any, **options: Any) -> Any:
        request = process(self, *args, **options)
        if request.mm_features and _applies(self.vllm_config):
            media = self.vllm_config.model_config.multimodal_config
            in_shared_memory = media is not None and media.mm_processor_cache_type == "shm"
            for feature in request.mm_features:
                _mark(feature, self.renderer.mm_processor_cache, in_shared_memory=in_shared_memory)
        return request

    return wrapped


def _mark(feature: Any, processed: Any, *, in_shared_memory: bool) -> None:
    name = feature.mm_hash
    feature.identifier = (_BY_CONTENTS if isinstance(name, _Hashed) else _BY_CLIENT) + feature.identifier
    # The engine would cache a client's own tensors under the hash that came with them, so they get another.
    # An item with an address has no tensors, and neither has a bare hash. They refer to what is in the cache.
    if isinstance(name, _Rendered):
        is_ours = True
    elif feature.data is None:
        is_ours = processed is not None and processed.is_cached_item(name)
    else:
        is_ours = in_shared_memory and "address" in feature.data
    feature.mm_hash = str(name) if is_ours else _GIVEN + name
