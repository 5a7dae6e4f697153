"""A plug-in for vLLM's front end, by which a connector knows the media that are named by their contents.

vLLM's block hashes cover a medium's `identifier`. That is a hash of its contents, unless the client has given
a `uuid` or a hash of its own, and the scheduler cannot tell which. The front end can, so it says so in a
prefix. It also keeps a client's name from taking a hash's place in vLLM's cache of processed media.

Contents alone do not name the state. A model may tile or scale an image by what else is in the request. So an
identifier also covers the medium's *form*, a hash of its processed tensors, and its placeholder's tokens.

vLLM loads this in every process of every version, so it imports no adapter, and changes nothing for a server
that does not use kvtarn.
"""

import functools
import hashlib
from collections.abc import Callable, Sequence
from contextvars import ContextVar
from typing import Any

from kvtarn.engines._versions import is_accepted

_BY_CONTENTS = "contents:"
_BY_CLIENT = "client:"
_GIVEN = "given:"
# Their processors pad an image with empty tiles. The model takes only as many as `image_sizes` calls for.
_DROP_PADDING = ("llava_next",)


class _Rendered(str):
    """A name under which this front end has itself processed a medium."""

    form: str | None


class _Hashed(_Rendered):
    """One that no client had a say in."""


class _Updates(list[Any]):
    """A medium's changes to the prompt. The front end's cache keeps these, and often not the tensors."""

    form: str | None


class _Forms:
    """Those of one request's media. It stands in for the front end's cache, to see what that gives."""

    def __init__(self, model: Any) -> None:
        self.cache: Any = None
        self._algorithm = model.multimodal_config.mm_hasher_algorithm
        self._drops_padding = model.hf_config.model_type in _DROP_PADDING
        self._cached: dict[str, str | None] = {}

    def __getattr__(self, name: str) -> Any:
        return getattr(self.cache, name)

    def get_and_update_item(self, item: Any, name: str) -> Any:
        if item is not None and not isinstance(item[1], _Updates):
            item = item[0], _Updates(item[1])
            item[1].form = self._of(item[0])
        tensors, updates = self.cache.get_and_update_item(item, name)
        form = updates.form if isinstance(updates, _Updates) else None
        self._cached[name] = form if self._cached.get(name, form) == form else None
        return tensors, updates

    def name(self, name: str, tensors: Any, *, is_hash: bool) -> _Rendered:
        if name in self._cached:
            form = self._cached[name]
        else:
            # It went past the front end's cache. In the engine's it must not replace another form.
            form = self._of(tensors)
            name = f"{name}-{form}"
        named = _Hashed(name) if is_hash and form else _Rendered(name)
        named.form = form
        return named

    def _of(self, tensors: Any) -> str | None:
        from vllm.multimodal.hasher import MultiModalHasher

        if tensors is None:
            return None
        fields = {name: field.data for name, field in tensors.items()}
        if self._drops_padding and {"pixel_values", "image_sizes"} <= fields.keys():
            while len(tiles := fields["pixel_values"]) > 1 and not tiles[-1].any():
                fields["pixel_values"] = tiles[:-1]
        return str(MultiModalHasher.hash_kwargs(self._algorithm, **fields))


_forms: ContextVar[_Forms | None] = ContextVar("forms", default=None)


def is_named_by_contents(feature: Any) -> bool:
    """Without the plug-in the two fields are equal, whatever a client sends."""
    name = f"{_BY_CONTENTS}{feature.mm_hash}"
    return feature.identifier.rpartition(":")[0] in (name, name.rsplit("-", 1)[0])


@functools.cache
def register() -> None:
    import vllm

    if not is_accepted("vLLM", vllm.__version__):
        return
    from vllm.multimodal.processing.inputs import ProcessorInputs
    from vllm.multimodal.processing.processor import BaseMultiModalProcessor
    from vllm.renderers.base import BaseRenderer
    from vllm.v1.engine.input_processor import InputProcessor

    ProcessorInputs.get_mm_hashes = _without_path(ProcessorInputs.get_mm_hashes)
    BaseMultiModalProcessor._merge_mm_kwargs = _noting_forms(BaseMultiModalProcessor._merge_mm_kwargs)
    BaseRenderer._process_multimodal = _noting_origins(BaseRenderer._process_multimodal)
    InputProcessor.process_inputs = _marking_identifiers(InputProcessor.process_inputs)


def _applies(config: Any) -> bool:
    """A separate encoder must agree on the identifiers, and need not have the plug-in."""
    return "kvtarn" in repr(config.kv_transfer_config).lower() and config.ec_transfer_config is None


def _without_path(hashes: Callable[..., Any]) -> Callable[..., Any]:
    """vLLM hashes the model's path with each medium. The namespace says which model it is."""

    @functools.wraps(hashes)
    def wrapped(self: Any, model_id: str, *args: Any, **options: Any) -> Any:
        return hashes(self, model_id if _forms.get() is None else "", *args, **options)

    return wrapped


def _noting_forms(merge: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(merge)
    def wrapped(self: Any, cache: Any, *args: Any, **options: Any) -> Any:
        if (forms := _forms.get()) is not None:
            forms.cache, cache = cache, forms
        return merge(self, cache, *args, **options)

    return wrapped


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
        before = _forms.set(forms := _Forms(self.config.model_config))
        try:
            inputs = process(self, prompt, mm_data, uuids, *args, **options)
        finally:
            _forms.reset(before)
        # For the request as a whole, since a model's processor may reorder media, or derive one from another.
        named = functools.partial(forms.name, is_hash=not any(any(names) for names in uuids.values()))
        inputs["mm_hashes"] = {
            kind: [named(name, inputs["mm_kwargs"][kind][index]) for index, name in enumerate(names)]
            for kind, names in inputs["mm_hashes"].items()
        }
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
                if isinstance(name := feature.mm_hash, _Hashed):
                    # Keys must not show whether it went past the cache. They get the form in either case.
                    feature.identifier = feature.identifier.removesuffix(f"-{name.form}")
                feature.identifier += ":" + _as_given(feature, request.prompt_token_ids or [])
                _mark(feature, self.renderer.mm_processor_cache, in_shared_memory=in_shared_memory)
        return request

    return wrapped


def _as_given(feature: Any, tokens: Sequence[int]) -> str:
    name, place = feature.mm_hash, feature.mm_position
    form = name.form if isinstance(name, _Rendered) else None
    placeholder = list(tokens[place.offset : place.offset + place.length])
    return hashlib.sha256(ascii((form, placeholder)).encode()).hexdigest()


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
