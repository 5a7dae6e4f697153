"""Once a pool without SSDs is full, a crowd's restores of large chunks time out, since no node relays them.

Sixteen nodes have links of 20 MB/s. A reader beside each restores two chunks of 20 MB, all at once.
Passes if nine tenths of the restores are whole in the default timeout. With `control`, the pool is not full.
"""

import signal
import sys
import time

import numpy
from harness import MIB, free_address, turn_near_copies_off
from lib import new_pool
from verdict import verdict

turn_near_copies_off("its readers stand for sixteen servers")
pool = new_pool(nodes=0, memory="64MiB")
addresses = {f"node-{i}": free_address() for i in range(16)}
nodes = [pool.add_node(name, listen=address) for name, address in addresses.items()]
writer = pool.client(timeout=60)
for i in range(0 if "control" in sys.argv else 740):
    writer.put(f"filler-{i}", bytes(2 * MIB))
for node in nodes:  # The links are capped only now, or filling would take long.
    node.send_signal(signal.SIGTERM)
for node, (name, address) in zip(nodes, addresses.items(), strict=True):
    node.wait()
    pool.add_node(name, "--max-rate=20MB", listen=address)
pool.wait_healthy()

readers = [pool.client(local_node=name, timeout=5) for name in addresses]
keys, buffers = ["first", "second"], numpy.ones((len(readers), 2, 20_000_000), numpy.uint8)
assert all(result.cached for result in writer.publish(keys, buffers[0]))
time.sleep(3)  # For the links to fall idle.
calls = [reader.start_restore(keys, into) for reader, into in zip(readers, buffers, strict=True)]
whole = sum(call.result().count == len(keys) for call in calls)
verdict(whole < 0.9 * len(calls), f"{whole} of {len(calls)} restores were whole")
