"""One tenant that reads slowly has every restore of another turned away: the node takes that pace for its
link's, and reckons that the restore would not end in time. With `puts`, a slow writer does that to Puts.

Passes if the victim's restore is whole, or its Put stored. With `warm` the node has served the victim before.
"""

import socket
import sys
import time
from typing import Any

from greedy import start, targets_of, time_puts
from harness import KIB, MIB, payload, save, turn_near_copies_off
from lib import TOKEN, Message, Raw, key_of, new_pool, tenant, time_restores
from verdict import verdict

turn_near_copies_off("its repeated reads must cross the nodes' links")

EVIL, STEP_BYTES, STEP_S = "evil/model", 20_000, 0.01
pool = new_pool(nodes=1, replicas=1, memory="512MiB", token=TOKEN)
victim, keys = tenant(pool, "chat", timeout=3, replicas=1), [f"c{i}" for i in range(8)]
victim.publish(keys, [payload(key, 4 * MIB) for key in keys])
save(pool.client(namespace=EVIL), "p", 1, 64 * MIB)
(target,) = targets_of(pool, EVIL, pool.token("--write=evil/*"))


def read_slowly(connected: Any) -> None:
    line = target.connect()
    line.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 * KIB)
    target.ask(line, 64 * MIB, 0)
    connected.set()
    while line.socket.recv(STEP_BYTES):
        time.sleep(STEP_S)


def write_slowly(connected: Any) -> None:
    meta, line = Raw(pool.address, target.token, EVIL), target.connect()
    claim = {"tag": 1, "key": key_of("slow", EVIL), "attempt": 1, "size_bytes": 64 * MIB, "replicas": 1}

    def renew() -> Any:
        meta.put(Message(claims=[claim]))
        return meta.until("claim_answers")[0]

    ticket, sent = renew(), 0
    flow = line.offer(object=ticket.object, target=ticket.targets[0])
    connected.set()
    while line.flows[flow].end is None:
        if step := min(line.flows[flow].pulled - sent, STEP_BYTES):
            line.tell(bytes(step), data=[{"flow": flow, "length": step}])
            sent += step
            time.sleep(STEP_S)
            renew()
        else:
            line.hear()


def use(tag: str, count: int) -> dict[str, int]:
    if "puts" in sys.argv:
        return time_puts(victim, tag, count)[1]
    return dict(time_restores(victim, keys, 4 * MIB, count)[1])


if "warm" in sys.argv:
    use("a", 10)
attacker = start(write_slowly if "puts" in sys.argv else read_slowly)
time.sleep(8)  # The node forgets any better rate.
ends = use("b", 5)
assert attacker.is_alive(), "the attacker gave up"
verdict(not set(ends) <= {"whole", "stored"}, f"beside the slow tenant, the victim's calls ended as {ends}")
