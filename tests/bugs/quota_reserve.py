"""A tenant with a quota of 8 MiB empties the pool without sending a byte of payload.

It sends only the headers of writes, for which nodes make room: first with many tickets, then with one that
lapsed 7 s ago. Passes if the victim loses nothing.
"""

import contextlib
import time

from harness import MIB, missing, payload, save
from lib import TOKEN, Message, NodeLine, Raw, key_of, new_pool, quota, tenant
from verdict import verdict

EVIL = "evil/model"
pool = new_pool(nodes=6, memory="128MiB", token=TOKEN)
pool.run("quota", "evil/*", "8MiB")
token, victim = pool.token("--write=evil/*"), tenant(pool, "chat")


def claim(prefix, count, size):
    meta, keys = Raw(pool.address, token, EVIL), [key_of(f"{prefix}{i}", EVIL) for i in range(count)]
    claims = [dict(tag=i + 1, key=key, attempt=1, size_bytes=size, replicas=6) for i, key in enumerate(keys)]
    meta.put(Message(claims=claims))
    return meta, meta.until("claim_answers", count)


def send_headers(tickets):
    with contextlib.ExitStack() as lines:
        for ticket in tickets:
            for target in ticket.targets:
                line = NodeLine(target.node, token, EVIL)
                lines.callback(line.socket.close)
                line.offer(object=ticket.object, target=target)
        time.sleep(0.6)
        print("meanwhile, the quota shows:", quota(pool))


objects, honest, data = save(victim, "v", 60, 4 * MIB), tenant(pool, "evil"), payload("x", 4 * MIB)
for i in range(200):
    honest.put(f"h{i}", data)
assert not missing(victim, objects), "ordinary Puts under the quota should cost the victim nothing"
time.sleep(1)
meta, tickets = claim("k", 16, 8 * MIB)
send_headers(tickets)
to_headers = len(missing(victim, objects))

for key in objects:
    victim.remove(key)
objects = save(victim, "w", 60, 4 * MIB)
meta, tickets = claim("big", 1, 120 * MIB)
meta.socket.close()
pool.run("quota", "evil/*", "4KiB")
time.sleep(8)
assert not missing(victim, objects), "nothing has been sent to a node yet"
send_headers(tickets)
to_lapsed = len(missing(victim, objects))
verdict(
    to_headers or to_lapsed,
    f"the victim lost {to_headers} of 60 to bare headers, and {to_lapsed} of 60 to a lapsed ticket",
)
