"""Offers again the pages that the pool did not take.

SGLang offers each page once, and no lookup reaches past a missing one. So before it saves a node of its tree,
it now saves those of the node's ancestors that have such pages. A save counts as not taken if any pool's part
of it was not, such as an indexer's.

Ranks pair their saves by position, so all must offer the same. All of this follows from what they agree on.
"""

import collections
import functools
import weakref
from typing import Any

from sglang.srt.mem_cache.hybrid_cache.hybrid_cache_controller import HybridCacheController
from sglang.srt.mem_cache.unified_radix_cache import UnifiedRadixCache

_MOST_REMEMBERED = 1 << 17


class _Holes:
    """Those of one tree."""

    def __init__(self) -> None:
        self._pages: collections.OrderedDict[str, None] = collections.OrderedDict()
        self._is_pool_taking = True  # In an outage, offering them would only lengthen the queue of saves.

    def note_save(self, not_taken: list[str]) -> None:
        self._is_pool_taking = not not_taken
        self._pages.update(dict.fromkeys(not_taken))
        while len(self._pages) > _MOST_REMEMBERED:
            self._pages.popitem(last=False)

    def take_before(self, tree: Any, node: Any) -> list[Any]:
        """The ancestors to save again, from the root."""
        if not (self._pages and self._is_pool_taking):
            return []
        # Their host memory does not hold their state yet. SGLang saves them once it does.
        being_copied = {one for copy in tree.ongoing_write_through.values() for one in copy.publish_node_ids}
        found = []
        while (node := tree.tree_core.get_parent_node_id(node)) is not None:
            missing = self._pages.keys() & tree.tree_core.get_hash_values(node)
            if missing and node not in being_copied:
                found.append(node)
                for page in missing:
                    del self._pages[page]
        return found[::-1]


_holes: weakref.WeakKeyDictionary[Any, _Holes] = weakref.WeakKeyDictionary()


@functools.cache
def watch_saves() -> None:
    save, finish = UnifiedRadixCache.write_backup_storage, UnifiedRadixCache._finish_backup_ack

    @functools.wraps(save)
    def save_with_holes(tree: Any, node_id: Any) -> None:
        for node in (*_holes.setdefault(tree, _Holes()).take_before(tree, node_id), node_id):
            save(tree, node)

    @functools.wraps(finish)
    def finish_and_note(tree: Any, operation: Any, *, agreed_tokens: int, **options: Any) -> None:
        if operation.id in tree.ongoing_backup:  # Not if host memory is only a buffer, which keeps no pages.
            _holes[tree].note_save(operation.hash_value[agreed_tokens // tree.page_size :])
        finish(tree, operation, agreed_tokens=agreed_tokens, **options)

    UnifiedRadixCache.write_backup_storage = save_with_holes
    UnifiedRadixCache._finish_backup_ack = finish_and_note
    _count_every_pool()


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
