"""Mooncake Store's side of the comparison: a client for mooncake.cc, and, when run, one storage process."""

import ctypes
import signal
import sys

from mooncake.store import MooncakeDistributedStore

# Not ready, not found: the key went between the lookup and the read, which is a miss.
GONE = (-703, -704)
MCL_CURRENT = 1


def connect(master, segment_bytes):
    store = MooncakeDistributedStore()
    if store.setup("127.0.0.1", "P2PHANDSHAKE", segment_bytes, 16 << 20, "tcp", "", master) != 0:
        raise RuntimeError(f"cannot join the Mooncake master at {master}")
    return store


class Client:
    def __init__(self, master, regions):
        self.store = connect(master, segment_bytes=0)
        for address, size in regions:
            if self.store.register_buffer(address, size) != 0:
                raise RuntimeError("Mooncake would not register a buffer")

    def restore(self, keys, addresses, chunk_bytes):
        """Returns how many leading chunks it read, and whether it stopped for an error."""
        cached = self.store.batch_is_exist(keys)
        count = next((i for i, answer in enumerate(cached) if answer != 1), len(keys))
        if count > 0:
            sizes = self.store.batch_get_into(keys[:count], addresses[:count], [chunk_bytes] * count)
            for i, size in enumerate(sizes):
                if size != chunk_bytes:
                    return [i, size not in GONE]
        return [count, count < len(keys) and cached[count] < 0]

    def publish(self, keys, addresses, chunk_bytes):
        return self.store.batch_put_from(keys, addresses, [chunk_bytes] * len(keys))


if __name__ == "__main__":
    segment = connect(sys.argv[1], int(sys.argv[2]))
    # Faults the segment in now, as the other stores do with theirs. Failing to only costs warm-up.
    ctypes.CDLL(None).mlockall(MCL_CURRENT)
    print("ready", flush=True)
    signal.pause()
