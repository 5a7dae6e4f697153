"""A graceful restart of a metadata server makes a quota evict objects whose wishes were granted for an hour.

An ordinary client keeps its prompts, within half of its quota, and goes on writing at its limit. A server
disregards all of a tenant's wishes while those in its own shards are over one and a half times its share of
that half. A server that has restarted gets its shards back two at a time, so for a while its share is smaller
than one kept run.

The servers are restarted in turn, nine times at most, each once the pool is healthy. Passes if every key
whose wish was granted is still there. With `control`, nothing restarts.
"""

import itertools
import sys
import tempfile
import threading
import time
from pathlib import Path

import kvtarn
from harness import KIB, MIB, Pool
from lib import TOKEN, tenant
from verdict import verdict

pool = Pool(Path(tempfile.mkdtemp()), meta=3, nodes=6, memory="128MiB", token=TOKEN)
pool.up()
pool.run("quota", "chat/*", "128MiB")
client = tenant(pool, "chat")
kept: list[bytes] = []
time.sleep(2)
for prompt in range(8):
    keys = kvtarn.group_keys(f"prompt {prompt} chunk {chunk}" for chunk in range(32))
    assert all(each.cached for each in client.publish(keys, [bytes(256 * KIB)] * len(keys)))
    kept += itertools.compress(keys, client.start_keep(keys, 3600).result().found)


def total(counter: str) -> int:
    return sum(server["counters"][counter] for server in pool.status()["meta"])


def write() -> None:
    for number in itertools.count():
        client.put(f"other {number}", bytes(4 * MIB))


kept_mib = total("kept_bytes") // MIB
threading.Thread(target=write, daemon=True).start()
for turn, name in enumerate(pool.names("meta") * 3, 1):
    if "control" not in sys.argv:
        pool.restart(name)
    pool.wait_healthy()
    time.sleep(3)
    if lost := [key for key in kept if client.probe([key]).count == 0]:
        why = pool.run("explain", "--hex", lost[0].hex(), "--namespace=chat/model", code=1).stdout
        overridden = total("hints_keep_overridden")
        print(f"turn {turn}: {why.splitlines()[0]}")
        print(f"Failovers: {total('failovers')}; overridden by nodes: {overridden}")
        break
verdict(lost, f"{len(lost)} of {len(kept)} kept keys are gone; they took {kept_mib} MiB of a quota of 128")
