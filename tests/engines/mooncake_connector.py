"""Mooncake Store as an LMCache `native_plugin`, for compare.py alone.

LMCache's own Mooncake adapter is a C++ extension that its wheel leaves out, and that is built from headers
that Mooncake's wheel leaves out. This makes the same zero-copy batch calls through Mooncake's Python module.
"""

import ctypes
import itertools
import os
import queue
import sys
from concurrent.futures import ThreadPoolExecutor

from mooncake.store import MooncakeDistributedStore, ReplicateConfig


def connect(master: str, segment_bytes: int) -> MooncakeDistributedStore:
    store = MooncakeDistributedStore()
    assert store.setup("127.0.0.1", "P2PHANDSHAKE", segment_bytes, 16 << 20, "tcp", "", master) == 0
    return store


def serve(master: str, segment_bytes: int) -> None:
    """Lends memory until the input closes."""
    store = connect(master, segment_bytes)
    print("ready", flush=True)
    sys.stdin.read()
    store.close()


class MooncakeConnector:
    def __init__(self, master: str, replicas: int) -> None:
        self._store = connect(master, segment_bytes=0)
        self._replication = ReplicateConfig()
        self._replication.replica_num = replicas
        self._thread = ThreadPoolExecutor(1)
        self._event = os.eventfd(0, os.EFD_NONBLOCK)
        self._ids = itertools.count()
        self._ended = queue.SimpleQueue()
        self._registered = set()

    def event_fd(self) -> int:
        return self._event

    def submit_batch_exists(self, keys):
        return self._submit(lambda: [code == 1 for code in self._store.batch_is_exist(keys)])

    def submit_batch_get(self, keys, views):
        return self._submit(
            lambda: [size > 0 for size in self._store.batch_get_into(keys, *self._memory(views))]
        )

    def submit_batch_set(self, keys, views):
        put = self._store.batch_put_from
        return self._submit(
            lambda: [code == 0 for code in put(keys, *self._memory(views), self._replication)]
        )

    def drain_completions(self):
        os.eventfd_read(self._event)
        return [self._ended.get() for _ in range(self._ended.qsize())]

    def close(self) -> None:
        self._store.close()

    def _memory(self, views):
        """Registers each buffer on first use, which is in the benchmark's warm-up round."""
        addresses = [ctypes.addressof(ctypes.c_char.from_buffer(view)) for view in views]
        for address, view in zip(addresses, views, strict=True):
            if address not in self._registered:
                assert self._store.register_buffer(address, view.nbytes) == 0
                self._registered.add(address)
        return addresses, [view.nbytes for view in views]

    def _submit(self, work) -> int:
        batch_id = next(self._ids)

        def run():
            results = work()
            self._ended.put((batch_id, all(results), "", results))
            os.eventfd_write(self._event, 1)

        self._thread.submit(run)
        return batch_id
