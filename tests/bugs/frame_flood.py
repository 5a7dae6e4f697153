"""A read-only token slows another tenant's restores by opening and closing reads without end, on 64
connections. It moves no payload, so it takes no share of the link, but it takes the node's threads.

Passes if the victim's restores are whole, and within 3 times their normal wait (medians).
"""

import sys
import time
from typing import Any

from greedy import start, targets_of
from harness import MIB, payload, save, turn_near_copies_off
from lib import TOKEN, NodeMessage, framed, key_of, new_pool, tenant, time_restores
from verdict import verdict

turn_near_copies_off("its repeated reads must cross the nodes' links")

EVIL, FLOWS, CONNECTIONS = "evil/model", range(1, 501), int(sys.argv[1]) if sys.argv[1:] else 64
pool = new_pool(nodes=1, replicas=1, memory="256MiB", token=TOKEN)
victim, keys = tenant(pool, "chat", timeout=5), [f"c{i}" for i in range(8)]
victim.publish(keys, [payload(key, 4 * MIB) for key in keys])
save(pool.client(namespace=EVIL), "p", 1, MIB)
(target,) = targets_of(pool, EVIL, pool.token("--read=evil/*"))


def open_and_close(connected: Any) -> None:
    read = {"key": key_of("p-0", EVIL), "replica": target.replica, "length": MIB}
    reads = [read | {"flow": flow, "job": {"id": flow}} for flow in FLOWS]
    frame = framed(NodeMessage(closes=FLOWS, reads=reads))
    lines = [target.connect() for _ in range(CONNECTIONS)]
    connected.set()
    while True:
        for line in lines:
            line.send_bytes(frame)


normal = time_restores(victim, keys, 4 * MIB)
attacker = start(open_and_close)
time.sleep(1)
attacked = time_restores(victim, keys, 4 * MIB, limit_s=3)
assert attacker.is_alive(), "the attacker gave up"
verdict(
    set(attacked[1]) != {"whole"} or attacked[0] > 3 * normal[0],
    f"the victim's median restore went from {normal[0]:.0f} to {attacked[0]:.0f} ms, {attacked[1]}",
)
