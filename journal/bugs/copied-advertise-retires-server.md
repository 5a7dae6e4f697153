# A copied `advertise` retired a running metadata server

**How it showed.** The running server exited with 0, and nobody could reach the new one. That also happened while the first was paused or cut off from etcd,
so its shards were fenced though it could not know.

**Found by** a tester of the operator's tools.

**Cause.** Enrolling dropped any server with the same address, as if to advertise an address were to hold it.

**Fix.** Before it enrols, a server asks for the status at the address of each server that it would drop, while it answers such requests itself. If another
answers, it exits. If the address was under another name, it also exits unless its own answer comes back. A challenge through etcd lost, since
a server that is cut off from etcd cannot answer one.

**Cost.** One request at a restart, and 0.5 s if its own address is silent. A server that cannot reach its own address can take over another name's only after
`retire --dead`. A newcomer with the *name* of a server that it cannot reach at all still passes for that one's restart.

**Test.** `tests/bugs/copied_advertise_retires_server.py`.
