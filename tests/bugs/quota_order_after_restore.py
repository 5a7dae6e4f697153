"""A restore that renews its leases makes a quota evict its prompt from the head.

A prompt of 32 chunks is restored over a slow link, and then another pushes part of it out of the quota.
Passes if no chunk is held behind a hole.
"""

import subprocess
import time

import kvtarn
import numpy
from harness import MIB
from lib import new_pool
from verdict import verdict

pool, chunks = new_pool(nodes=6, memory="256MiB"), numpy.ones((32, MIB), numpy.uint8)
first, second = (kvtarn.chunk_keys([n] * 256 * 32) for n in range(2))
pool.run("quota", "chat/*", "60MiB")
client = pool.client(namespace="chat/model")
client.publish(first, chunks)
subprocess.run("tc qdisc add dev lo root tbf rate 400mbit burst 256kb latency 50ms", shell=True, check=True)
assert client.restore(first, chunks).count == 32
subprocess.run("tc qdisc del dev lo root", shell=True, check=True)
time.sleep(3)  # For the leases to end.
client.publish(second, chunks)
time.sleep(1)
view = "".join("x" if found else "." for found in client.probe(first).found)
assert 0 < view.count("x") < 32, "the quota should have evicted some chunks"
stranded = view.lstrip("x").count("x")
verdict(stranded, f"{stranded} chunks are held behind a hole: {view}")
