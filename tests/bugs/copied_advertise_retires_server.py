"""A new metadata server whose settings were copied, `advertise` included, retires the running one.

It has its own name and its own --listen. The server that really has that address is dropped from the record
unasked, and exits with 0, so systemd does not start it again. Passes if the new server exits instead, and
every object is read.

  sole       the pool has one metadata server
  name       the name was copied too
  paused     the running server answers nobody meanwhile
  cut        the running server is cut off from etcd meanwhile
  control    --advertise is right
  successor  the server has died, and the new one does hold its address, so it must join
"""

import subprocess
import sys
import tempfile
from pathlib import Path

from harness import KIB, Pool, Valve, is_running, missing, save, start, wait_until
from verdict import verdict

pool = Pool(Path(tempfile.mkdtemp()), meta=1 if "sole" in sys.argv else 3, nodes=3)
pool.up()
objects = save(pool.client(), "k", 30, 100 * KIB)
members = [member.listen for member in pool.servers("etcd")]


def is_up(name: str) -> bool:
    return any(server["name"] == name and server["up"] for server in pool.status()["meta"])


victim, address, pid = "meta-a", pool["meta-a"].listen, pool["meta-a"].pid
valves = [Valve(member) for member in members]
if "cut" in sys.argv:
    victim, address, etcd = "meta-x", "127.0.0.1:7008", ",".join(valve.address for valve in valves)
    pid = start(
        "meta", f"--name={victim}", f"--listen={address}", f"--etcd={etcd}", stderr=subprocess.DEVNULL
    ).pid
    wait_until(lambda: is_up(victim), "the server to join")
    for valve in valves:
        valve.hold(sent=0)
elif "paused" in sys.argv:
    pool.pause(victim)
elif "successor" in sys.argv:
    pool.kill(victim)

name = victim if "name" in sys.argv else "new"
listen = address if "successor" in sys.argv else "127.0.0.1:7009"
advertise = listen if "control" in sys.argv else address
flags = [f"--name={name}", f"--listen={listen}", f"--advertise={advertise}", f"--etcd={','.join(members)}"]
log = pool.dir / "new.log"
with log.open("w") as out:
    new = start("meta", *flags, stdout=out, stderr=out)
wait_until(lambda: new.poll() is not None or "joined the pool" in log.read_text(), "the new server")
print(log.read_text())
if advertise == listen and name != victim:
    assert new.poll() is None
elif not new.poll():
    verdict(True, f"the new server has taken the place of {victim}")

if "paused" in sys.argv:
    pool.resume(victim)
for valve in valves:
    valve.release()
pool.wait_healthy()
assert "successor" in sys.argv or (is_running(pid) and is_up(victim))
lost = missing(pool.client(), objects)
verdict(lost, f"no running server was dropped, and {len(lost)} of 30 objects cannot be read")
