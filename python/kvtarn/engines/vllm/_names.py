"""The keys of a request's chunks: vLLM's hashes of its tokens, and a name for the weights that compute it.

The namespace names the weights with which the server started. An adapter, or weights that have replaced
those, are named by their contents, as the workers have hashed them.
"""

import copy
import functools
import hashlib
import struct
from collections.abc import Sequence
from typing import Any, cast

from vllm import SamplingParams
from vllm.v1.core import kv_cache_utils
from vllm.v1.request import Request

from kvtarn import group_keys
from kvtarn._keys import GROUP_HEAD_BYTES
from kvtarn.engines import _weights
from kvtarn.engines._cache import log
from kvtarn.engines._ledger import Ledger, Weights
from kvtarn.engines._parts import Keeps, Layout, Part
from kvtarn.engines.keys import VllmKeys
from kvtarn.engines.vllm._adapters import Adapter, files_in
from kvtarn.engines.vllm._plan import Report, Share
from kvtarn.engines.vllm._remote import RemoteWorkers
from kvtarn.engines.vllm._reuse import add_salt, keep_apart, may_share, takes_remote_state


class Names:
    """Those of one request."""

    def __init__(self, namer: "Namer", request: Request, weights: list[Weights]) -> None:
        self._namer, self._weights = namer, weights
        self._name_of_weights = b"".join(cast(bytes, one.name) for one in weights)
        self._hashed = request
        if self._name_of_weights:
            # It shares the request's tokens, but is hashed without the adapter's path, and without our salt.
            self._hashed = copy.copy(request)
            self._hashed.lora_request, self._hashed.block_hashes = None, []
        self._chunks: list[bytes] = []

    def are_current(self) -> bool:
        """If not, the request's weights have been replaced, and it must neither load nor save."""
        return Ledger.is_true(self._weights)

    def name_up_to(self, tokens: int) -> int:
        """Names the parts among so many of the request's tokens. Gives as many of those as are hashed."""
        layout = self._namer.layout
        self._hashed.update_block_hashes()
        tokens = min(tokens, len(self._hashed.block_hashes) * layout.hash_tokens)
        if tokens // layout.chunk_tokens > len(self._chunks):
            ends = range(layout.chunk_tokens, tokens + 1, layout.chunk_tokens)
            self._chunks = group_keys([self._hash_of(end) for end in ends])
        return tokens

    def _hash_of(self, tokens: int) -> bytes:
        hashes, rest = divmod(tokens, self._namer.layout.hash_tokens)
        assert rest == 0
        of_tokens: bytes = self._hashed.block_hashes[hashes - 1]
        return _digest(self._name_of_weights, of_tokens) if self._name_of_weights else of_tokens

    def name(self, part: Part) -> bytes:
        """A key is this, and then the tag of a worker's shard."""
        layout = self._namer.layout
        if not layout.is_in_tail(part):
            return self._chunks[part.chunk] + _label(part)
        # It joins the group of the chunk before it, since that of its own may not be known yet.
        group = self._chunks[part.chunk - 1][:GROUP_HEAD_BYTES]
        return group + self._hash_of(layout.end_token(part)) + _label(part)

    def keys(self, part: Part) -> list[bytes]:
        name = self.name(part)
        return [name + tag for tag in self._namer.tags[part.group]]

    def prefix(self, chunks: int) -> list[bytes]:
        """Every worker and group gives the same keys as its prefix, so that the pool keeps them together."""
        namer = self._namer
        before = (namer.layout.whole(namer.prefix_group, chunk) for chunk in range(chunks))
        return [self.name(part) + tag for part in before for tag in namer.prefix_tags]


class Namer:
    """In the scheduler. It knows which weights the workers have."""

    def __init__(
        self,
        layout: Layout,
        shares: list[Share],
        harmless: Sequence[str],
        workers: RemoteWorkers,
        *,
        adapters_see_media: bool,
    ) -> None:
        self._adapters_see_media = adapters_see_media
        self.layout, self._harmless, self._workers = layout, harmless, workers
        groups = range(len(layout.groups))
        self.tags = [sorted({tag for share in shares for tag in share.tags[group]}) for group in groups]
        self.prefix_group = (layout.keeping(Keeps.ALL) or [0])[0]
        self.prefix_tags = next(tags for share in shares if (tags := share.tags[self.prefix_group]))
        self.ledger = Ledger()
        self._model_number = 0  # How many versions have been named.
        self._changes = 0  # How often the weights have changed since the last of them.
        self._read: dict[int, list[Adapter]] = {}  # What each worker has read of each adapter.

    def watch(self, core: Any) -> None:
        """vLLM tells a connector neither of a new adapter, nor of a new version of the weights."""
        add_lora, set_weight_version = core.add_lora, core.set_weight_version

        @functools.wraps(add_lora)
        def add_and_name(lora_request: Any) -> Any:
            added = add_lora(lora_request)
            self._name_adapters()
            return added

        @functools.wraps(set_weight_version)
        def set_and_name(weight_version: str) -> None:
            set_weight_version(weight_version)
            self.ledger.replace_model()
            if "weights" in core.model_executor.sleeping_tags:
                log.error("kvtarn: the pool is not used until a version is set while the weights are awake")
            else:
                self._name_model(weight_version)

        core.add_lora, core.set_weight_version = add_and_name, set_and_name

    def log_keys(self, core: Any, namespace: str) -> None:
        """Tells routers how to name a prompt, unless vLLM hashes it in a way that VllmKeys does not know."""
        layout, algorithm = self.layout, core.vllm_config.cache_config.prefix_caching_hash_algo
        groups = layout.keeping(Keeps.ALL) or [self.prefix_group]
        suffixes = [
            (_label(layout.whole(group, 0)) + tag).hex() for group in groups for tag in self.tags[group]
        ]
        first = kv_cache_utils.NONE_HASH.hex()
        keys = VllmKeys(namespace, layout.chunk_tokens, layout.hash_tokens, algorithm, first, suffixes)
        tokens, hasher = list(range(2 * layout.hash_tokens)), core.request_block_hasher
        sample = Request("sample", tokens, SamplingParams(), None, cache_salt="salt", block_hasher=hasher)
        if list(sample.block_hashes) == keys.block_hashes(tokens, "salt"):
            log.warning("%s", keys.log_line())
        else:
            log.warning("kvtarn: a router cannot compute this server's keys")

    def names_of(self, request: Request) -> Names | None:
        """Call it once, before vLLM looks in its own cache. None if the request must not use the pool."""
        keep_apart(request, self._harmless)
        self._note_changes(_weights.changes())  # Those of a worker in this process.
        adapter = request.lora_request
        weights = self.ledger.enter(request.request_id, adapter.lora_int_id if adapter else None)
        salts = [one.salt for one in weights if one.salt]
        names = None
        if takes_remote_state(request):
            # Nothing says which weights the other server had, nor that an earlier try has not freed those
            # blocks. No request that saves may find that state.
            salts.append("from another server")
        elif all(one.name is not None for one in weights) and self._may_share(request):
            names = Names(self, request, weights)
        if salts:
            add_salt(request, salts)
        return names

    def hear(self, report: Report) -> None:
        for number, changes in report.changed_weights:
            if number == self._model_number:
                self._note_changes(changes)
        if report.has_new_adapters:
            self._name_adapters()

    def _note_changes(self, changes: int) -> None:
        if changes > self._changes:
            self._changes = changes
            self.ledger.replace_model()

    def _may_share(self, request: Request) -> bool:
        if self._model_number > 0 and request.mm_features:
            return False  # vLLM may still have what the earlier weights made of the medium.
        if (adapter := request.lora_request) is not None:
            if self._adapters_see_media and request.mm_features:
                return False  # Likewise for an earlier adapter of this name.
            files = files_in(adapter.lora_path)
            if not files or all(one.files != files for one in self._read[adapter.lora_int_id]):
                return False  # A worker might read other weights for this request than it last did.
        return may_share(request, self._harmless)

    def _name_adapters(self) -> None:
        by_worker = self._workers.take_adapters()
        for number in set.intersection(*map(set, by_worker)):
            old, read = self._read.get(number), [adapters[number] for adapters in by_worker]
            if old != read:
                self._read[number] = read
                # Ranks read the same tensors, unless they share out the experts.
                digests = dict.fromkeys(one.digest for one in read)
                is_first = old is None and not any(one.replacements for one in read)
                self.ledger.name_adapter(number, _digest("adapter", *digests), is_first_read=is_first)

    def _name_model(self, version: str) -> None:
        # If this raises, the workers go on reporting changes under the old number.
        checksums = [sorted(one.items()) for one in self._workers.take_weights(self._model_number + 1)]
        self._model_number, self._changes = self._model_number + 1, 0
        self.ledger.replace_model(name := _digest("model", version, checksums))
        log.warning("kvtarn: the weights of version %r have the name %s", version, name.hex())


def _label(part: Part) -> bytes:
    return struct.pack("<HH", part.group, part.end - part.first)


def _digest(*parts: object) -> bytes:
    return hashlib.sha256(ascii(parts).encode()).digest()
