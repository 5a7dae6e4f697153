"""A narrow token floods a shard's leader with each kind of request that it may make, in the longest frames
that are allowed.

The server itself is asked which kinds those are, so a new one fails this script until it has an entry in
FLOODS.

Passes if all of another tenant's calls succeed, no shard fails over, and the server grows by no more than
twice the 128 MiB that a token may have buffered. A server has a lane for every two cores, so
`one_lane` keeps to three cores.
"""

import contextlib
import itertools
import os
import socket
import struct
import sys
import tempfile
import threading
import time
from multiprocessing.synchronize import Event
from pathlib import Path
from typing import Any

from greedy import start
from harness import Pool
from harness.wire import frame, namespace_id
from lib import TOKEN, Line, Message, Raw, key_of, message_type, tenant
from verdict import verdict

EVIL, FRAME_BYTES, CONNECTIONS, SECONDS = "evil/model", 256 << 10, 8, 1
if "one_lane" in sys.argv:
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:3])
pool = Pool(Path(tempfile.mkdtemp()), meta=3, nodes=6, token=TOKEN, meta_flag=["--shards=16"])
pool.up()
pool.run("quota", "evil/*", "8MiB")
token, victim = pool.token("--write=evil/*"), tenant(pool, "chat", timeout=5)
saved = [f"v-{number}" for number in range(64)]
assert {each.value for each in victim.publish(saved, [b"x"] * len(saved))} == {"stored"}
assert tenant(pool, "evil").put("stored", b"x").value == "stored"
time.sleep(2)

STORED = key_of("stored", EVIL)
with Raw(pool.servers("meta")[0].listen, token, EVIL) as asker:
    asker.put(Message(map_request={}))
    shards = asker.get().map.shards
address = shards[STORED.high % len(shards)].leader
leader = next(server for server in pool.servers("meta") if server.listen == address)
with Raw(address, token, EVIL) as asker:
    asker.put(Message(lookups=[{"key": STORED}]))
    (HIT,) = asker.until("lookup_answers")

VACANT = {"name_space": namespace_id(EVIL), "high": STORED.high}
MEMBERS = b"".join(struct.pack("<4Q", STORED.high, low, 0, 0) for low in range(1, 65))
LOOKUP = {"key": STORED, "others": struct.pack("<3Q", 1, STORED.high, STORED.low) * 63, "term_us": 10**6}
NODES = [node.listen for node in pool.servers("node")]
ATTEMPTS = [{"key": VACANT | {"low": 99}, "attempt": number} for number in range(1, 2049)]
# For each field, the messages that are repeated to fill a frame.
FLOODS: dict[str, list[dict[str, Any]]] = {
    "lookups": [
        {"lookups": [LOOKUP | {"intent": intent, "will_read": True, "local_node": "store-a"}]}
        for intent in message_type("wire.Lookup").Intent.values()
    ],
    "lookups_under_way": [{"lookups_under_way": True, "lookups": [LOOKUP]}],
    "claims": [
        {
            "claims": [{"key": VACANT, "size_bytes": 64, "replicas": 6, "members": MEMBERS}]
            + [{"key": VACANT, "renewal": True}] * 4000
        },
        {"claims": [{"key": VACANT | {"low": low}, "size_bytes": 1} for low in range(100, 7000)]},
    ],
    "abandons": [{"claims": [each | {"size_bytes": 1} for each in ATTEMPTS], "abandons": ATTEMPTS}],
    "publishes": [
        {"publishes": [{"object": {"key": STORED, "id": HIT.object.id + other}} for other in (0, 1)]}
    ],
    "complaints": [{"complaints": [{"key": STORED, "replica": HIT.locations[0].replica}]}],
    "group_requests": [{"group_requests": [{"key": STORED}]}],
    "explain": [{"explain": {"key": STORED}}],
    "map_request": [{"map_request": {}}],
    "namespaces_request": [{"namespaces_request": {}}],
    "slow_nodes": [{"slow_nodes": NODES}],
    "unreachable_nodes": [{"unreachable_nodes": {"addresses": NODES}}],
    "ping": [{"ping": True}],
    "detoured": [{"detoured": True}],
    "pool": [{"pool": 1}],
    "removes": [
        {"removes": [{"key": VACANT}, {"key": VACANT, "cutoff": {"epoch": HIT.object.epoch, "id": 1}}]}
    ],
    "clears": [{"clears": [{"name_space": namespace_id(EVIL)}]}],
}


def plain_value(field: Any) -> Any:
    """A value for the field in which all that names a namespace names the token's own."""
    value: Any = {field.TYPE_STRING: "x", field.TYPE_BYTES: b"x", field.TYPE_BOOL: True}.get(field.type, 1)
    if field.name == "name_space" and field.type == field.TYPE_FIXED64:
        value = namespace_id(EVIL)
    elif field.message_type:
        parts = [each for each in field.message_type.fields if each.name in ("object", "key", "name_space")]
        value = {each.name: plain_value(each) for each in parts}
    return [value] if field.is_repeated else value


def is_allowed(field: Any) -> bool:
    request = Message(**{field.name: plain_value(field)}).SerializeToString()
    with Raw(address, token, EVIL) as line, contextlib.suppress(ConnectionError):
        line.send_bytes(frame(request + Message(ping=True).SerializeToString()))
        line.get()
        return True
    return False


def discard_answers(line: Line) -> None:
    with contextlib.suppress(OSError):
        while line.socket.recv(1 << 20, socket.MSG_TRUNC):
            pass


def keep_sending(data: bytes) -> None:
    while True:
        with contextlib.suppress(ConnectionError), Raw(address, token, EVIL) as line:
            threading.Thread(target=discard_answers, args=(line,)).start()
            while True:
                line.send_bytes(data)


def flood(connected: Event, body: bytes) -> None:
    # Half of the connections send the same in as many frames as they can.
    shapes = frame(body * (FRAME_BYTES // len(body))), frame(body) * (FRAME_BYTES // len(body))
    for number in range(CONNECTIONS):
        threading.Thread(target=keep_sending, args=(shapes[number % 2],)).start()
    connected.set()
    time.sleep(600)


def peak_mib() -> int:
    return int(Path(f"/proc/{leader.pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10


allowed = {field.name for field in Message.DESCRIPTOR.fields if is_allowed(field)}
assert allowed == set(FLOODS), allowed ^ set(FLOODS)

fresh = (f"new-{number}" for number in itertools.count())
failovers, before = pool.failovers(), peak_mib()
for name, message in ((name, message) for name, messages in FLOODS.items() for message in messages):
    flooder = start(flood, Message(**message).SerializeToString())
    ends, longest, end = set(), 0.0, time.monotonic() + SECONDS
    while (began := time.monotonic()) < end:
        ends.add(victim.restore(saved, [bytearray(1) for _ in saved]).stopped_by or "whole")
        ends.update(each.value for each in victim.publish([next(fresh) for _ in range(8)], [b"x"] * 8))
        longest = max(longest, time.monotonic() - began)
        time.sleep(0.1)
    assert flooder.is_alive()
    flooder.kill()
    flooder.join()
    moved, grown = pool.failovers() - failovers, peak_mib() - before
    figure = f"{name}: {sorted(ends)} within {longest:.2f} s, {moved} failovers, {grown} MiB more"
    print(figure)
    if ends != {"whole", "stored"} or moved > 0 or grown > 256:
        verdict(True, figure)
verdict(False, f"none of the {len(allowed)} kinds of request harmed the other tenant")
