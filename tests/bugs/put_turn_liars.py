"""Two tenants stop a third tenant's Puts: they write at full speed, and say that their Writes have waited an
hour.

Passes if the victim's Puts are all stored. With `control` they tell the truth.
"""

import collections
import itertools
import multiprocessing
import statistics
import sys
import time

from harness import MIB, payload
from harness.wire import namespace_id
from lib import TOKEN, Key, Message, NodeMessage, Raw, new_pool, tenant
from verdict import verdict

SIZE = MIB
STATUS = NodeMessage().write_answer.DESCRIPTOR.fields_by_name["status"].enum_type.values_by_name
pool = new_pool(nodes=1, replicas=1, node_flag=["--max-rate=50MB"], memory="1GiB", token=TOKEN)
victim = tenant(pool, "chat", timeout=5, replicas=1)
fork = multiprocessing.get_context("fork")
moved = fork.Value("q", 0)


def time_puts(tag):
    waits, ends = [], collections.Counter()
    for i in range(3):
        data, began = payload(f"{tag}{i}", 4 * MIB), time.monotonic()
        ends[victim.put(f"{tag}{i}", data).value] += 1
        waits.append(time.monotonic() - began)
    return round(statistics.median(waits) * 1e3), dict(ends)


def write_on(name, token, number):
    """Sends one object after another, and publishes none."""
    meta = Raw(pool.address, token, name)
    times = dict(waited_us=0 if "control" in sys.argv else 3600 * 10**6, patience_us=5 * 10**6)
    for i in itertools.count():
        key = Key(name_space=namespace_id(name), high=i, low=number)
        meta.put(Message(claims=[dict(tag=1, key=key, attempt=1, size_bytes=SIZE, replicas=1)]))
        ticket = meta.until("claim_answers")[0]
        for target in ticket.targets:
            line = Raw(target.node, token, name, NodeMessage)
            line.put(NodeMessage(write=dict(object=ticket.object, target=target, in_steps=True, **times)))
            left = SIZE
            while left:
                answer = line.get().write_answer
                if answer.status not in (STATUS["WAIT"].number, STATUS["SEND"].number):
                    break
                line.socket.sendall(bytes(answer.step_bytes))
                left -= answer.step_bytes
                moved.value += answer.step_bytes
            line.put(NodeMessage(write_end={}))
            if not left:
                line.get()
            line.socket.close()


normal = time_puts("a")
liars = [(f"{name}/model", pool.token(f"--write={name}/*")) for name in ("evil", "worse")]
attackers = [fork.Process(target=write_on, args=[*liar, n], daemon=True) for liar in liars for n in range(12)]
for attacker in attackers:
    attacker.start()
time.sleep(1)
before, began = moved.value, time.monotonic()
attacked = time_puts("b")
rate = (moved.value - before) / (time.monotonic() - began) / 1e6
assert all(attacker.is_alive() for attacker in attackers), "an attacker gave up"
verdict(set(attacked[1]) != {"stored"}, f"{normal} became {attacked}; the liars moved {rate:.0f} MB/s")
