"""Handovers let a tenant's wishes grow past three quarters of its quota, which then evicts kept objects.

The tenant writes at its limit, and asks to keep all that it writes. Most wishes are declined. Passes if
every key whose wish was granted outlives graceful restarts of the metadata servers. With `control`, there
are none.
"""

import itertools
import sys
import tempfile
import threading
import time
from pathlib import Path

import kvtarn
from harness import MIB, Pool
from verdict import verdict

pool = Pool(Path(tempfile.mkdtemp()), nodes=6, memory="256MiB")
pool.up()
pool.run("quota", "chat/*", "72MiB")
client = pool.client(namespace="chat/model")
kept: list[bytes] = []


def write() -> None:
    for n in itertools.count():
        keys = kvtarn.group_keys([f"prompt{n}-{i}" for i in range(32)])[16:]
        client.publish(keys, [bytes(MIB // 4)] * 16)
        kept.extend(keys[: client.keep(keys, 3600)])
        time.sleep(0.02)


threading.Thread(target=write, daemon=True).start()
for turn, name in enumerate(pool.names("meta") * 7):
    time.sleep(3)
    granted = list(kept)
    print(f"after {turn} restarts, {len(granted) * 5 // 16} MiB of 72 are kept")
    if lost := sum(
        client.get(key) is None
        for key, found in zip(granted, client.probe(granted).found, strict=True)
        if not found
    ):
        verdict(True, f"{lost} of {len(granted)} keys that were kept for an hour are gone")
    pool.run("status", "--may-restart", name, "--wait=30s", "--no-reserve")
    if "control" not in sys.argv:
        pool.restart(name)
verdict(False, f"all {len(granted)} kept keys are cached")
