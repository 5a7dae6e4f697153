"""Offers again the pages that the pool did not take, or no longer has.

SGLang offers each page once, and no lookup reaches past a missing one. So once the pool has taken a node of
its tree, it now saves those of the node's ancestors that have such pages. A save counts as not taken if any
pool's part of it was not, such as an indexer's. An outage therefore does not lengthen the queue of saves.

Ranks pair their saves by position, so all must offer the same. All of this follows from what they agree on.
"""

import collections
import dataclasses
import functools
import weakref
from typing import Any

import torch
from sglang.srt.mem_cache.hybrid_cache.hybrid_cache_controller import HybridCacheController
from sglang.srt.mem_cache.unified_radix_cache import UnifiedRadixCache

_MOST_REMEMBERED = 1 << 17


@dataclasses.dataclass
class _Taken:
    node: Any
    prefix: list[str]  # Empty unless SGLang passes prefixes.
    found: int  # This rank knows of none missing among so many of those pages.


class _Holes:
    """Those of one tree."""

    def __init__(self) -> None:
        self._refused: collections.OrderedDict[str, None] = collections.OrderedDict()
        self._taken: list[_Taken] = []
        self._repeats: set[int] = set()  # These saves lead to no others, or one hole could lead to no end.

    def note_save(self, operation: Any, node: Any, pages_taken: int) -> None:
        refused = operation.hash_value[pages_taken:]
        self._refused.update(dict.fromkeys(refused))
        while len(self._refused) > _MOST_REMEMBERED:
            self._refused.popitem(last=False)
        if not refused and operation.id not in self._repeats:
            prefix = operation.prefix_keys or []
            self._taken.append(_Taken(node, prefix, getattr(operation, "kvtarn_found", len(prefix))))

    def fill(self, tree: Any, *, is_alone: bool) -> None:
        """A rank settles its saves alone only as it detaches."""
        taken, self._taken = self._taken, []
        if is_alone or not taken:
            return
        votes = torch.tensor([one.found for one in taken], dtype=torch.int64)
        tree._all_reduce_storage_drain(votes)
        self._repeats &= tree.ongoing_backup.keys()
        for one, found in zip(taken, votes.tolist(), strict=True):
            for node in self._take_before(tree, one.node, set(one.prefix[found:])):
                earlier = set(tree.ongoing_backup)
                tree.write_backup_storage(node)
                self._repeats |= tree.ongoing_backup.keys() - earlier

    def _take_before(self, tree: Any, node: Any, in_doubt: set[str]) -> list[Any]:
        """The ancestors to save again, from the root."""
        if not (self._refused or in_doubt):
            return []
        # Their host memory does not hold their state yet. SGLang saves them once it does.
        coming = {one for copy in tree.ongoing_write_through.values() for one in copy.publish_node_ids}
        coming.update(saved for saved, _ in tree.ongoing_backup.values())
        found = []
        while (node := tree.tree_core.get_parent_node_id(node)) is not None:
            pages = tree.tree_core.get_hash_values(node)
            refused = self._refused.keys() & pages
            if (refused or not in_doubt.isdisjoint(pages)) and node not in coming:
                found.append(node)
                for page in refused:
                    del self._refused[page]
        return found[::-1]


_holes: weakref.WeakKeyDictionary[Any, _Holes] = weakref.WeakKeyDictionary()


@functools.cache
def watch_saves() -> None:
    finish, drain = UnifiedRadixCache._finish_backup_ack, UnifiedRadixCache._drain_storage_control_queues_impl

    @functools.wraps(finish)
    def finish_and_note(tree: Any, operation: Any, *, agreed_tokens: int, **options: Any) -> None:
        if entry := tree.ongoing_backup.get(operation.id):  # Not if host memory is only a buffer.
            _holes.setdefault(tree, _Holes()).note_save(operation, entry[0], agreed_tokens // tree.page_size)
        finish(tree, operation, agreed_tokens=agreed_tokens, **options)

    @functools.wraps(drain)
    def drain_and_fill(tree: Any, *, n_backup: int | None, **options: Any) -> None:
        drain(tree, n_backup=n_backup, **options)
        if n_backup != 0 and tree in _holes:
            _holes[tree].fill(tree, is_alone=n_backup is None)

    UnifiedRadixCache._finish_backup_ack = finish_and_note
    UnifiedRadixCache._drain_storage_control_queues_impl = drain_and_fill
    _count_every_pool()
    _look_up_prefixes()


def _look_up_prefixes() -> None:
    """In the thread that saves. It also keeps warm a head that only hits in SGLang's own cache."""
    write = HybridCacheController._page_backup

    @functools.wraps(write)
    def write_and_look_up(controller: Any, operation: Any) -> None:
        write(controller, operation)
        backend = controller.storage_backend
        if operation.prefix_keys and operation.completed_tokens and hasattr(backend, "pages_before_a_hole"):
            transfers = filter(controller.should_backup, operation.pool_transfers or ())
            operation.kvtarn_found = backend.pages_before_a_hole(operation.prefix_keys, transfers)

    HybridCacheController._page_backup = write_and_look_up


def _count_every_pool() -> None:
    """SGLang's ranks agree on the least that any has written. They count only the main pool's pages, and a
    rank that writes none of those votes for as many tokens as the tree has asked of it."""
    write, asked = HybridCacheController._page_backup, UnifiedRadixCache._backup_requested_tokens_of
    failed: weakref.WeakValueDictionary[int, Any] = weakref.WeakValueDictionary()

    @functools.wraps(write)
    def write_and_count(controller: Any, operation: Any) -> None:
        write(controller, operation)
        taken = operation.pool_storage_result.extra_pool_hit_pages
        transfers = filter(controller.should_backup, operation.pool_transfers or ())
        if any(taken.get(transfer.name, 0) < len(transfer.keys or ()) for transfer in transfers):
            operation.completed_tokens, failed[operation.id] = 0, operation

    @functools.wraps(asked)
    def asked_unless_failed(tree: Any, operation_id: int) -> Any:
        tokens = asked(tree, operation_id)
        return 0 if tokens and operation_id in failed and tree.cache_controller.backup_skip else tokens

    HybridCacheController._page_backup = write_and_count
    UnifiedRadixCache._backup_requested_tokens_of = asked_unless_failed
