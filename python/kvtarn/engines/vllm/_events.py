"""Adds this server's near copies to vLLM's KV events (docs/routers.md).

vLLM asks a connector for events only after a step. But a save ends later than that, and an idle server loses
near copies too. So a thread hands them to vLLM's publisher, whose queue any thread may use.
"""

import collections
import copy
import functools
import queue
import threading
import time
from typing import Any

import msgspec
from vllm.distributed.kv_events import AllBlocksCleared, BlockRemoved, KVEventBatch
from vllm.v1.request import Request

from kvtarn.engines._cache import Cache, log
from kvtarn.engines._near_watch import NearWatch, Prompt
from kvtarn.engines._parts import Layout

# Both llm-d and Dynamo give this weight, and each drops or ignores a medium that it does not know.
_MEDIUM = "CPU"
_LOOK_S = 0.1
_SWEEP_S = 1.0

Hashes = list[Any]  # Of one chunk's blocks, as vLLM's events have them.


class Events:
    def __init__(self, scheduler: Any, cache: Cache, layout: Layout, group: int, patience_s: float) -> None:
        """`group` keeps every token. A request's saves end within `patience_s` of its own end."""
        self._group, self._patience_s = group, patience_s
        self._block_tokens = layout.groups[group].block_tokens
        self._chunk_blocks = layout.chunk_tokens // self._block_tokens
        self._manager = scheduler.kv_cache_manager
        self._watch: NearWatch[Hashes] = NearWatch(cache.probe, self._withdraw)
        # How many announced chunks have each block. Those of prompts that part inside a chunk begin alike.
        self._chunks_with: collections.Counter[Any] = collections.Counter()
        self._inbox: queue.SimpleQueue[Prompt[Hashes] | AllBlocksCleared | None] = queue.SimpleQueue()
        self._publish = scheduler.kv_event_publisher.publish
        scheduler.kv_event_publisher.publish = self._publish_vllms
        self._thread = threading.Thread(target=self._run, name="kvtarn Events", daemon=True)
        self._thread.start()

    def watch(self, request: Request, keys: list[bytes]) -> None:
        """The request has finished, so nothing changes it any more. `keys` has one for each chunk."""
        announce = functools.partial(self._announce, request)
        self._inbox.put(Prompt(keys, announce, time.monotonic() + self._patience_s))

    def close(self) -> None:
        self._inbox.put(None)
        self._thread.join()

    def _publish_vllms(self, batch: KVEventBatch) -> None:
        """When vLLM empties its cache, a router may forget near copies too. Both then start afresh."""
        cleared = next((event for event in batch.events if isinstance(event, AllBlocksCleared)), None)
        self._publish(batch)
        if cleared is not None:
            self._inbox.put(cleared)

    def _run(self) -> None:
        look_at = sweep_at = time.monotonic()
        try:
            while True:
                time.sleep(max(0.0, look_at - time.monotonic()))
                for news in [self._inbox.get() for _ in range(self._inbox.qsize())]:
                    if news is None:
                        return
                    if isinstance(news, AllBlocksCleared):
                        self._watch.withdraw_all()
                    else:
                        self._watch.add(news)
                self._watch.announce(now := time.monotonic())
                look_at = now + _LOOK_S
                if now >= sweep_at:
                    self._watch.sweep()
                    sweep_at = now + _SWEEP_S
        except Exception:
            if self._inbox.empty():  # Or it is being closed, and vLLM has shut its publisher first.
                log.exception("kvtarn: routers will hear no more of this server's near copies")

    def _announce(self, request: Request, chunks: range) -> list[Hashes]:
        """vLLM describes the blocks itself, so that adapters, salts and media appear as in its own events."""
        size, step = self._block_tokens, self._chunk_blocks
        first, end = chunks.start * step, chunks.stop * step
        pool = copy.copy(self._manager.block_pool)
        pool.kv_event_queue = []
        pool.emit_cached_block_events(request, end, size, self._group)
        (whole,) = pool.kv_event_queue
        hashes = whole.block_hashes
        labels = [hashes[block : block + step] for block in range(first, end, step)]
        known = sum(block in self._chunks_with for block in hashes[first:])
        self._chunks_with.update(hashes[first:])
        if (first := first + known) == end:
            return labels
        by_block = ("block_hashes", "extra_keys", "lookahead_token_ids")
        event = msgspec.structs.replace(
            whole,
            **{name: getattr(whole, name)[first:] for name in by_block if getattr(whole, name, None)},
            parent_block_hash=hashes[first - 1] if first else None,
            token_ids=whole.token_ids[first * size :],
            medium=_MEDIUM,
            kv_cache_spec_kind=self._manager.kv_cache_event_metadata[self._group][0],
        )
        self._publish(KVEventBatch(time.time(), [event]))
        return labels

    def _withdraw(self, chunks: list[Hashes]) -> None:
        hashes = []
        for block in (block for chunk in chunks for block in reversed(chunk)):
            self._chunks_with[block] -= 1
            if self._chunks_with[block] == 0:
                del self._chunks_with[block]
                hashes.append(block)
        if hashes:
            self._publish(KVEventBatch(time.time(), [BlockRemoved(hashes, _MEDIUM, self._group)]))
