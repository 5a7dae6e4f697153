"""A metadata server that was cut off gives up nodes that have been silent for only a few seconds.

While it hears nobody, it calls every node gone after two minutes. That ends for a node only with its next
heartbeat. When the server gets its shards back, it drops the sessions of all that it has yet to hear,
although the leader before it heard them a moment ago, or was waiting for their restart.
Here objects have one copy, m0 is cut off for 130 s, and n0 is in a graceful restart of 8 s as the cut heals.
With `pause`, objects have the default parity, and two nodes are paused for those 8 s.
Passes if no saved key misses, and all keep their bytes. With `control` the cut lasts 100 s.
"""

import signal
import subprocess
import sys
import time

from harness import BINARY, KIB, MIB, payload, wait_until
from linked import METAS, TOKEN, LinkedPool, sh
from verdict import verdict

USER, PAUSE = 4242, "pause" in sys.argv
SIZE = MIB if PAUSE else 64 * KIB


class CuttablePool(LinkedPool):
    """m0 runs as a user of its own, by which its packets are known."""

    def restart_metas(self, *names: str, signal: int = 9) -> None:
        super().restart_metas(*(name for name in names if name != "m0"), signal=signal)
        flags = ["--name=m0", f"--listen={METAS['m0']}", "--etcd=http://127.0.0.1:2379", f"--token={TOKEN}"]
        command = [str(BINARY), "meta", *flags, "--threads=1", *self.meta_flags]
        self.metas["m0"] = subprocess.Popen(command, user=USER, cwd="/", **self.logging("m0"))


pool = CuttablePool(7, 0, "128MiB", meta_flags=[] if PAUSE else ["--replicas=1"])
keys = pool.save("k", 300, SIZE)
rules = f"meta skuid {USER} drop; tcp sport 7001 drop; tcp dport 7001 drop;"
sh(f"nft 'table ip cut {{ chain c {{ type filter hook output priority 0; {rules} }}; }}'")
sh("nft 'table ip cut { chain d { type filter hook input priority 0; tcp dport 7001 drop; }; }'")
time.sleep(100 if "control" in sys.argv else 130)
assert not pool.failing(keys, SIZE)

if PAUSE:
    for node in ("n0", "n1"):
        pool.running[node].send_signal(signal.SIGSTOP)
else:
    pool.end(signal.SIGTERM, "n0")
began = time.monotonic()
sh("nft delete table ip cut")
second: dict[str, float] = {}
while (elapsed := time.monotonic() - began) < 8:
    vacant = pool.vacant(keys, timeout=0.5)
    pool.client.publish(vacant, [b"other bytes"] * len(vacant), timeout=0.5)
    second |= dict.fromkeys(vacant, elapsed)
    time.sleep(0.1)
if PAUSE:
    for node in ("n0", "n1"):
        pool.running[node].send_signal(signal.SIGCONT)
else:
    pool.start("n0")
print("Shards led:", {meta["name"]: meta["leads"] for meta in pool.status()["meta"]})
wait_until(pool.whole, "the nodes to return")
time.sleep(2)
lost = [key for key in keys if pool.client.get(key) != payload(key, SIZE)]
verdict(
    second or lost,
    f"{len(second)} of {len(keys)} saved keys missed and were put again, from "
    f"{min(second.values(), default=0):.1f} s into the absence; {len(lost)} have lost their bytes for good",
)
