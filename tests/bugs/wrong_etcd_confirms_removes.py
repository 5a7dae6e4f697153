"""One metadata server restarts with a wrong --etcd, and Removes are then confirmed that remove nothing.

It makes a new pool in the empty etcd. Commands and new clients, given all three addresses, take whichever
pool answers first, and `status` lists the stranger as a member that is up. Passes if no key is read after its
`kvtarn remove` or `kvtarn clear` has succeeded. Those commands must also work, `status` must name the fault,
and a node that starts must join the right pool. With `alone`, the commands are given only the stranger's
address, and may fail. With `control`, the server restarts with the right --etcd.
"""

import json
import subprocess
import sys
from typing import Any

from backed_up import ADDRESS, METAS, BackedUpPool
from harness import KIB, missing, run, save, start, wait_until
from verdict import verdict

pool = BackedUpPool()
reader = pool.client()
removed, cleared = save(reader, "removed", 24, KIB), save(reader, "cleared", 24, KIB)

url, null = "http://127.0.0.1:2479", subprocess.DEVNULL
urls = [f"--listen-client-urls={url}", f"--advertise-client-urls={url}", f"--listen-peer-urls={url}0"]
subprocess.Popen(["etcd", f"--data-dir={pool.folder}/other", *urls], stdout=null, stderr=null)
pool.metas["m0"].terminate()
pool.metas["m0"].wait()
if "control" in sys.argv:
    pool.start_metas("m0")
else:
    start("meta", "--name=m0", f"--listen={METAS['m0']}", f"--etcd={url}", stdout=null, stderr=null)


def status(address: str) -> dict[str, Any]:
    answer: dict[str, Any] = json.loads(run("status", "--json", f"--address={address}").stdout)
    return answer


wait_until(lambda: status(METAS["m0"])["ready"], "m0 to serve")
wait_until(lambda: not missing(reader, removed | cleared), "the pool to serve")

where = f"--address={METAS['m0'] if 'alone' in sys.argv else ADDRESS}"
print(run("status", where, code=None).stdout)
patience = "--timeout=300ms" if "alone" in sys.argv else "--timeout=30s"
confirmed = [
    k
    for k in removed
    if run("remove", where, patience, "--namespace=chat/model", k, code=None).returncode == 0
]
still_read = sum(reader.get(key) is not None for key in confirmed)
succeeded = run("clear", where, patience, "chat/model", code=None).returncode == 0
left = len(cleared) - len(missing(reader, cleared)) if succeeded else 0
if not (still_read or left or "alone" in sys.argv):
    assert len(confirmed) == len(removed) and succeeded
    if "control" not in sys.argv:
        wait_until(lambda: "m0: a server of another pool" in str(status(ADDRESS)["problems"]), "the problem")
    for n in range(4):
        flags = [f"--name=late-{n}", f"--listen=127.0.0.1:{7201 + n}", "--memory=8MiB", where]
        start("node", *flags, stdout=null, stderr=null)
    wait_until(
        lambda: sum(n["name"].startswith("late") for n in status(ADDRESS)["nodes"]) == 4, "the new nodes"
    )
verdict(
    still_read or left,
    f"{still_read} of {len(confirmed)} keys are read after a Remove, and {left} of 24 after a Clear",
)
