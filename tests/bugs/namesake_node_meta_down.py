"""While one of three metadata servers is down, a node that shares its name with another can never restart.

Both are named after their host by default, and the gate must not judge the node as a metadata server too.
Passes if `--may-restart-config` with the node's file says yes. With `control`, the names differ.
"""

import sys
from pathlib import Path

import racked
from harness import run, start, wait_until
from verdict import verdict

metas = []


def start_and_note(*words, **options):
    process = start(*words, **options)
    if words[0] == "meta":
        metas.append(process)
    return process


racked.start = start_and_note
if "control" not in sys.argv:
    racked.METAS = dict(zip(["n1", "m1", "m2"], racked.METAS.values(), strict=True))
pool = racked.RackedPool(6, 0, "64MiB")
pool.store(20)
metas[2].kill()
wait_until(lambda: sum(meta["up"] for meta in pool.status().get("meta", [])) == 2, "a failover")
pool.cli("status", "--may-restart=n2", "--wait=60s", "--no-reserve")
(file := Path(pool.dir, "node.toml")).write_text(f'name = "n1"\naddress = "{racked.ADDRESS}"')
answer = run("status", "--may-restart-config", file, "--wait=20s", "--no-reserve", code=None)
verdict(answer.returncode != 0, f"node n2 may restart, and node n1 is told: {answer.stdout.strip()}")
