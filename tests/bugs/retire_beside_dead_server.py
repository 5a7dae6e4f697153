"""While one metadata server of three is dead, the other two can both be retired, if that is asked for together.

The record is searched only for a server that is not retiring, and the dead one passes for that. Both commands
then wait in vain, each shard is left with one copy on a server that is leaving, and the dead one cannot be retired.
Passes if it can. With `control` the second is asked for a second after the first, and is refused.
"""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import racked
from harness import start
from verdict import verdict

metas = {}


def start_and_note(*words, **options):
    process = start(*words, **options)
    if words[0] == "meta":
        metas[words[1].removeprefix("--name=")] = process
    return process


def retire(name):
    return start("retire", name, "--timeout=6s", f"--address={racked.ADDRESS}", stderr=subprocess.STDOUT)


racked.start = start_and_note
pool = racked.RackedPool(3, 0, "64MiB")
keys = pool.store(20)
children = Path(f"/proc/self/task/{os.getpid()}/children").read_text().split()
etcd = next(int(pid) for pid in children if Path(f"/proc/{pid}/comm").read_text() == "etcd\n")
metas["m2"].kill()
time.sleep(4)
asks = [retire("m0")] if "control" in sys.argv else []
time.sleep(len(asks))
os.kill(etcd, signal.SIGSTOP)  # One slow write, so that the requests surely overlap.
asks += [retire(name) for name in ("m0", "m1")[len(asks) :]]
time.sleep(0.3)
os.kill(etcd, signal.SIGCONT)
said = [ask.communicate()[0] for ask in asks]
print(*said, pool.cli("status", code=None).stdout, sep="")
answer = pool.cli("retire", "m2", "--dead", code=None)
print(answer.stdout, answer.stderr, {name: process.poll() for name, process in metas.items()})
verdict(answer.returncode != 0, f"retiring the dead server ends with {answer.returncode}")
