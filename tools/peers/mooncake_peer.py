"""Mooncake Store's side of the comparison: a client for mooncake.cc, and, when run, one storage process."""

import ctypes
import json
import mmap
import os
import signal
import socket
import sys

from mooncake.store import MooncakeDistributedStore, ReplicateConfig

# Not ready, not found: the key went between the lookup and the read, which is a miss.
GONE = (-703, -704)


# A storage process is named by its host and a port: this one, plus its number.
FIRST_PORT = 21000


def own_host(master):
    with socket.socket(type=socket.SOCK_DGRAM) as probe:
        probe.connect((master.split(":")[0], 1))
        return probe.getsockname()[0]


def use_fast_tcp(host: str) -> None:
    """Its newer engine's TCP transport, and no other."""
    transports: dict[str, object] = {name: {"enable": False} for name in ("tcp", "rdma", "shm")}
    transports["hp_tcp"] = {
        "enable": True,
        "bind_address": "",
        "rail_addresses": [host],
        "worker_count": 16,
        "connections_per_peer": 4,
    }
    os.environ.update(MC_USE_TENT="1", MC_TENT_CONF=json.dumps({"transports": transports}))


def connect(name, master, segment_bytes):
    use_fast_tcp(own_host(master))
    store = MooncakeDistributedStore()
    if store.setup(name, "P2PHANDSHAKE", segment_bytes, 16 << 20, "tcp", "", master) != 0:
        raise RuntimeError(f"cannot join the Mooncake master at {master}")
    return store


class Client:
    def __init__(self, master, regions):
        self.store = connect(host := own_host(master), master, segment_bytes=0)
        self.placement = ReplicateConfig()
        if os.environ["PLACEMENT"] == "local":  # On the writer's own server, 10.1.N.2, while that has room.
            self.placement.preferred_segment = f"{host}:{FIRST_PORT + int(host.split('.')[2])}"
        # Registering locks the pages. While the tape is writable, that gives each client a copy of it.
        tape, tape_bytes = regions[0]
        if ctypes.CDLL(None).mprotect(ctypes.c_void_p(tape), ctypes.c_size_t(tape_bytes), mmap.PROT_READ):
            raise RuntimeError("cannot make the tape read-only")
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
        return self.store.batch_put_from(keys, addresses, [chunk_bytes] * len(keys), self.placement)


if __name__ == "__main__":
    master, capacity, index = sys.argv[1:]
    # Mooncake faults the segment in now, as the other stores do with theirs.
    segment = connect(f"{own_host(master)}:{FIRST_PORT + int(index)}", master, int(capacity))
    print("ready", flush=True)
    signal.pause()
