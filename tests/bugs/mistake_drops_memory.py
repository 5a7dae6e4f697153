"""One start with a wrong setting deletes a node's kept memory, so that the right start finds none.

The argument says what is wrong: the `token`, `no-token`, the pool's `address`, the node's `name`, or its
`port`. With `mended`, the wrong token file is put right while the node runs. With `control`, nothing is
wrong.
Passes if every object is read afterwards, and if the node then still has what another pool gave it meanwhile.
"""

import subprocess
import sys

from harness import MIB, free_address, missing, save, start, wait_until
from lib import TOKEN, new_pool
from verdict import verdict

mistake = sys.argv[1]
pool, listen = new_pool(nodes=0, replicas=1, token=TOKEN), free_address()
other = new_pool(nodes=0, replicas=1, token=TOKEN) if mistake == "address" else pool
folder = [f"--memory-dir={pool.dir}/memory"] if mistake == "name" else []
(wrong := pool.dir / "wrong").write_text("a-token-that-is-not-the-pools")


def stop(node: subprocess.Popen[str]) -> None:
    node.terminate()
    assert node.wait() == 0


def start_unwelcome(*flags: str) -> subprocess.Popen[str]:
    with open(log := pool.dir / "second log", "w") as file:
        where = ["--name=n", f"--listen={listen}", f"--address={pool.address}"]
        node: subprocess.Popen[str] = start("node", *where, "--memory=64MiB", *flags, stderr=file)
    wait_until(lambda: "node is serving" in log.read_text(), "the node to start")
    return node


node = pool.add_node("n", *folder, listen=listen)
objects, others = save(pool.client(), "k", 10, MIB), {}
stop(node)
if mistake == "mended":
    start_unwelcome(f"--token-file={wrong}")
    wrong.write_text(TOKEN)
    wait_until(lambda: pool.node_status("n")["up"], "the node to be let in")
else:
    if mistake == "token":
        node = start_unwelcome(f"--token-file={wrong}")
    elif mistake == "no-token":
        node = start_unwelcome()
    else:
        name = "m" if mistake == "name" else "n"
        node = other.add_node(name, *folder, listen=free_address() if mistake == "port" else listen)
    if mistake == "port" and (gone := missing(pool.client(), objects)):
        verdict(True, f"{len(gone)} of 10 objects are gone at the new port")
    if mistake == "address":
        assert missing(other.client(), objects) == list(objects)
        others = save(other.client(), "theirs", 10, MIB)
    stop(node)
    node = pool.add_node("n", *folder, listen=listen)
wait_until(lambda: not pool.node_status("n")["unattached_shards"], "the node to attach")
lost = missing(pool.client(), objects)
if others:
    stop(node)
    other.add_node("n", listen=listen)
    lost += missing(other.client(), others)
verdict(lost, f"{len(lost)} of {len(objects) + len(others)} objects are gone")
