"""In a pool with one metadata server, the node of the same name can never be restarted, so no roll ends.

Both are named after their host by default. RestartGate::Ask refuses any question that names the only metadata
server, and `roll --nodes-only` asks by the bare name, though it means the node. It waits out its timeout
(15 minutes) and fails, after the roll without that flag has said to add it. Passes if the roll restarts every
node, and if of the two servers' settings files the node's gets a yes and the other a no. With `control`, the names differ.
"""

import sys
import time
from pathlib import Path
from signal import SIGTERM
from threading import Thread

import racked
from harness import run
from verdict import verdict

address = racked.METAS["m0"]
racked.METAS, racked.ADDRESS = {"meta" if "control" in sys.argv else "n1": address}, address
pool = racked.RackedPool(6, 0, "64MiB")
pool.store(20)
restarted = []


def supervise():
    while True:
        for wish in Path(pool.dir).glob("*.restart"):
            pool.end(SIGTERM, wish.stem)
            pool.start(wish.stem)
            restarted.append(wish.stem)
            wish.unlink()
        time.sleep(0.05)


Thread(target=supervise, daemon=True).start()
command = f"touch {pool.dir}/$1.restart; while [ -e {pool.dir}/$1.restart ]; do sleep 0.1; done"
roll = pool.cli("roll", "--nodes-only", "--timeout=60s", "--run", command, code=None)
if roll.returncode != 0:
    verdict(True, f"exit {roll.returncode} after restarting {restarted}: {roll.stderr.strip()}")


def ask(name, key):
    (file := Path(pool.dir, "server.toml")).write_text(f'name = "{name}"\n{key} = "{address}"')
    return run("status", "--may-restart-config", file, "--wait=60s", code=None).returncode


node, meta = ask("n1", "address"), ask(*racked.METAS, "listen")
verdict(
    (node, meta) != (0, 3), f"the roll ended; asked by their files, the node got {node} and the other {meta}"
)
