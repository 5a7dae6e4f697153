"""A user of a node's machine, with no token and no privilege, reads and clears a tenant's state when that
node restarts.

It binds the node's port as soon as that is free. Clients still dial it, and their proof of the token does not
name the server that they dialled. So it passes each login on to another server, and then acts as that client.
The pool has a token and no TLS, which SECURITY.md calls enough for "tenants whom you do not" trust, and which
is all that the chart offers.
Passes if no other server admits a login that was meant for the node.
"""

import contextlib
import os
import signal
import socket
import threading
import time

from harness import MIB, missing
from harness.wire import Line, connect, frame
from lib import TOKEN, Message, NodeMessage, key_of, message_type, new_pool, tenant
from verdict import verdict

SECRET, KEY = b"BANK-SECRET-KV!!", key_of("k0", "bank/model")  # A prompt that it guesses, or sees in a Read.
pool = new_pool(nodes=6, memory="256MiB", token=TOKEN)
node, meta_address = pool.servers("node")[0], pool.address


def line_on(connection, kind):
    connection.settimeout(10)
    return Line.over(connection, kind)


def pass_login_on(listener, address, kind):
    """Returns a connection to `address`, with the rights of whoever calls next."""
    for _ in range(20):  # A caller may hang up half way.
        caller, server = line_on(listener.accept()[0], NodeMessage), line_on(connect(address), kind)
        with contextlib.suppress(ConnectionError):
            for source, sink in [(caller, server), (server, caller), (caller, server)]:
                sink.send_bytes(frame(source.receive_frame()))
            if message_type("wire.Proof").FromString(server.receive_frame()).mac:
                caller.socket.close()
                return server
    raise ConnectionError("the server takes no such login")


def squat():
    os.setgid(4242), os.setuid(4242)
    listener, (host, port) = socket.socket(), node.listen.split(":")
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    listener.settimeout(10)
    for _ in range(40_000):
        with contextlib.suppress(OSError):
            listener.bind((host, int(port)))
            break
        time.sleep(0.001)
    listener.listen(64)
    meta = pass_login_on(listener, meta_address, Message)
    print("the metadata server has admitted uid 4242 as the tenant")
    meta.put(Message(namespaces_request={}))
    name = meta.get().namespaces_answer.namespaces[0]
    for location in meta.locations([KEY])[0]:
        if location.node != node.listen:
            with contextlib.suppress(OSError):
                holder = pass_login_on(listener, location.node, NodeMessage)
                read = dict(flow=1, key=KEY, replica=location.replica, length=len(SECRET))
                holder.put(NodeMessage(reads=[read], pulls=[dict(flow=1, until=len(SECRET))]))
                holder.until("data")
                print(f"it reads, of {name.name.decode()}:", holder.socket.recv(len(SECRET)))
            break
    meta.put(Message(clears=[dict(tag=1, name_space=name.id)]))
    meta.put(Message(clears=[dict(tag=2, name_space=name.id, cutoff=meta.until("cutoffs")[0].generation)]))
    meta.until("dones")


if (squatter := os.fork()) == 0:
    try:
        squat()
    except OSError as error:
        print("the squatter gives up:", repr(error))
    os._exit(0)

objects = {f"k{i}": SECRET * (4 * MIB // len(SECRET)) for i in range(16)}
clients, done = [tenant(pool, "bank", timeout=5) for _ in range(4)], threading.Event()
assert all(clients[0].put(key, data).value == "stored" for key, data in objects.items())


def keep_restoring(client):
    buffers = [bytearray(4 * MIB) for _ in objects]
    while not done.is_set():
        client.restore(list(objects), buffers)


for client in clients:
    threading.Thread(target=keep_restoring, args=(client,), daemon=True).start()
time.sleep(1)
pool.kill(node.name, number=signal.SIGTERM)
os.waitpid(squatter, 0)
done.set()
lost = len(missing(clients[0], objects))
verdict(lost, f"the tenant misses {lost} of {len(objects)} objects")
