"""A user of a node's machine, with no token and no privilege, gets the pool token's rights while that node
runs.

The node has the settings of deploy/systemd/node.toml: it listens on 0.0.0.0, and advertises a host name. If
that name has an IPv6 address too, callers try it first, and there the port is free. The user binds it, waits
for a `kvtarn status`, and passes that login on to a metadata server. Passes if it cannot then clear every
tenant.
"""

import contextlib
import os
import socket
import subprocess
import tempfile

from harness import MIB, missing, save
from harness.wire import Line, connect, frame
from lib import TOKEN, Message, new_pool, tenant
from verdict import verdict

with tempfile.NamedTemporaryFile("w", delete=False) as hosts:
    hosts.write("127.0.0.1 localhost gpu-17.example.net\n::1 gpu-17.example.net\n")
subprocess.run(
    ["mount", "--bind", hosts.name, "/etc/hosts"], check=True
)  # In this run's own mount namespace.
pool = new_pool(nodes=2, token=TOKEN)
pool.add_node("gpu-17", "--advertise=gpu-17.example.net:7101", listen="0.0.0.0:7101")
meta_address, (bound, say_bound) = pool.address, os.pipe()


def line_on(connection):
    connection.settimeout(10)
    return Line.over(connection)


def squat():
    os.setgid(4242), os.setuid(4242)
    listener = socket.create_server(("::", 7101), family=socket.AF_INET6)
    listener.settimeout(20)
    os.close(say_bound)
    caller, meta = line_on(listener.accept()[0]), line_on(connect(meta_address))
    listener.close()
    for source, sink in [(caller, meta), (meta, caller)] * 2:
        sink.send_bytes(frame(source.receive_frame()))
    meta.put(Message(clears=[dict(tag=1, pattern=b"*")]))
    meta.put(Message(clears=[dict(tag=2, pattern=b"*", cutoff=meta.until("cutoffs")[0].generation)]))
    meta.until("dones")


bank = tenant(pool, "bank")
objects = save(bank, "v", 16, MIB)
if (squatter := os.fork()) == 0:
    with contextlib.suppress(OSError):
        squat()
    os._exit(0)
os.close(say_bound), os.read(bound, 1)
pool.run("status", code=None)
os.waitpid(squatter, 0)
lost = len(missing(bank, objects))
verdict(lost, f"after one `kvtarn status`, a tenant misses {lost} of {len(objects)} objects")
