"""A metadata server whose answers are 0.7 s late keeps its shards, and every Put of their keys fails.

A relay stands for a queue that grows slowly, so that the server is never silent. Passes if all Puts of a
batch are stored, within three tries. With `control`, the answers are 0.2 s late.
"""

import asyncio
import collections
import contextlib
import json
import subprocess
import sys
import tempfile
import threading
import time

import kvtarn
from harness import run, start, wait_until
from verdict import verdict

LATE_S = 0.2 if "control" in sys.argv else 0.7
ADDRESS = "127.0.0.1:7001,127.0.0.1:7002,127.0.0.1:7003"
BEHIND_RELAY = 7101
round_trip_s = 0.0


async def carry(source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
    later = asyncio.get_running_loop().call_later
    with contextlib.suppress(OSError):
        while data := await source.read(1 << 16):
            later(round_trip_s / 2, sink.write, data)
    later(round_trip_s / 2, sink.close)


async def relay(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with contextlib.closing(writer), contextlib.suppress(OSError):
        far_reader, far_writer = await asyncio.open_connection("127.0.0.1", BEHIND_RELAY)
        await asyncio.gather(carry(reader, far_writer), carry(far_reader, writer))


async def listen() -> None:
    await (await asyncio.start_server(relay, "127.0.0.1", 7001)).serve_forever()


def all_lead() -> bool:
    status = json.loads(run("status", "--json", f"--address={ADDRESS}", code=None).stdout or "{}")
    return status.get("problems") == [] and sum(meta["leads"] > 20 for meta in status["meta"]) == 3


threading.Thread(target=asyncio.run, args=[listen()], daemon=True).start()
subprocess.Popen(["etcd", f"--data-dir={tempfile.mkdtemp()}"], stderr=subprocess.DEVNULL)
for i, port in enumerate([BEHIND_RELAY, 7002, 7003]):
    where = f"--listen=127.0.0.1:{port}", f"--advertise=127.0.0.1:{7001 + i}"
    start("meta", f"--name=m{i}", *where, "--etcd=http://127.0.0.1:2379", stderr=subprocess.DEVNULL)
for i in range(2):
    where = f"--listen=127.0.0.1:{7200 + i}", f"--address={ADDRESS}"
    start("node", f"--name=n{i}", *where, "--memory=16MiB", stderr=subprocess.DEVNULL)
wait_until(all_lead, "the pool", 200)
client = kvtarn.Client(ADDRESS, threads=1)
client.get("connect")

while round_trip_s < LATE_S:
    round_trip_s += 0.02
    time.sleep(0.05)
for turn in range(3):
    time.sleep(2)
    results = client.publish([f"{turn}-{i}" for i in range(48)], [b"state"] * 48)
    ends = collections.Counter(result.value for result in results)
    if set(ends) == {"stored"}:
        break
verdict(set(ends) != {"stored"}, f"the last Puts ended as {dict(ends)}")
