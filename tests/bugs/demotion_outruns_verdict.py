"""A node that gets a new session in mid-demotion is told to free the replica in both of its tiers.

The leader lists a demotion's copy and condemns its source at once. If the node misses that verdict, its next
inventory leaves out the copy, which is only sealed, and offers the source, which is refused as condemned.
Here objects have one copy, and n0's link fails for 7 s under a steady flow of Puts. Meanwhile n0 gives up the
hung one of its two drives, which holds no replica. With `gone`, no drive is at fault, but the link is back
just as n0 has been given up; that shows only at times. No process stops, and no node loses a byte.
Passes if every saved object can be read afterwards. With `control`, no drive hangs, or the link is down for
3 s longer.
"""

import itertools
import subprocess
import sys
import threading
import time

from harness import BINARY, KIB, payload, wait_until
from linked import ADDRESS, TOKEN, LinkedPool, sh
from verdict import verdict

SIZE = 16 * KIB
CONTROL, DRIVE = "control" in sys.argv, "gone" not in sys.argv


class TwoDrivePool(LinkedPool):
    def start(self, *nodes: str) -> None:
        super().start(*(node for node in nodes if node != "n0"))
        bad = self.dir / "bad"
        sh(f"truncate -s 700M {bad}.img; mkfs.ext4 -q {bad}.img; mkdir {bad}; mount -o loop {bad}.img {bad}")
        flags = ["--name=n0", "--listen=10.77.0.10:7100", f"--address={ADDRESS}", f"--memory={self.memory}"]
        flags += [f"--ssd={self.ssd}", f"--dir={self.dir}/n0", f"--dir={bad}/n0", "--ssd-writes-per-day=0"]
        command = ["nsenter", "--net=/run/netns/n0", str(BINARY), "node", f"--token={TOKEN}", *flags]
        self.running["n0"] = subprocess.Popen(command, **self.logging("n0"))


def write(writer: int) -> None:
    for turn in itertools.count():
        if stop.wait(0.02):
            return
        keys = [f"{writer}-{turn}-{i}" for i in range(4)]
        results = pool.client.publish(keys, [payload(key, SIZE) for key in keys])
        saved.extend(key for key, result in zip(keys, results, strict=True) if result.value == "stored")


def drop(which: str) -> None:
    chain = f"chain c {{ type filter hook forward priority 0; {which} drop; }}"
    sh(f"ip netns exec n0-port nft 'table ip cut {{ {chain}; }}'")


pool = (TwoDrivePool if DRIVE else LinkedPool)(3, 0, "32MiB", "1GiB", meta_flags=["--replicas=1"])
time.sleep(2)
if DRIVE and not CONTROL:
    sh(f"fsfreeze -f {pool.dir}/bad")
try:
    saved: list[str] = []
    while not pool.counter("tier_changes"):
        saved += pool.save(f"first-{len(saved)}-", 500, SIZE)
    saved += pool.save("more", 1000, SIZE)
    time.sleep(24 if DRIVE else 0)  # A drive is given up 30 s after its first write has hung.
    stop = threading.Event()
    writers = [threading.Thread(target=write, args=(i,)) for i in range(8)]
    for thread in writers:
        thread.start()
    time.sleep(1.5)
    drop("iif eth0")  # Inwards first, so that a verdict is nearly always on its way.
    time.sleep(0.3)
    drop("iif eth1")
    stop.set()
    if DRIVE:
        assert "SSD has failed" not in pool.log("n0")
        time.sleep(7)
        assert CONTROL or "SSD has failed" in pool.log("n0")
    else:
        while "node is gone" not in pool.log():
            time.sleep(0.01)
        time.sleep(3 if CONTROL else 0)
    sh("ip netns exec n0-port nft delete table ip cut")
    for thread in writers:
        thread.join()
    wait_until(pool.whole, "n0 to return")
    time.sleep(3)
    lost = pool.failing(saved, SIZE)
finally:
    if DRIVE and not CONTROL:
        sh(f"fsfreeze -u {pool.dir}/bad")
if lost:
    print(pool.cli("explain", lost[0], code=None).stdout)
verdict(
    lost,
    f"{len(lost)} of {len(saved)} objects were lost, with {pool.counter('evictions')} evictions; "
    f"{pool.counter('replicas_not_adopted')} offered replicas were refused",
)
