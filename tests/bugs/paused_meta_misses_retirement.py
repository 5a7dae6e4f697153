"""A metadata server that is paused while a node is retired with `--dead` goes on listing it as absent.

The command tells only the servers that are up. Their news binds only a server that has never heard the node.
Passes if the status does not list the node once that server is back. With `control`, none is paused.
"""

import sys
import time
from signal import SIGCONT, SIGKILL, SIGSTOP

import racked
from harness import wait_until
from verdict import verdict

metas, start = {}, racked.start


def start_and_note(*words, **options):
    metas[words[1].removeprefix("--name=")] = process = start(*words, **options)
    return process


def listed():
    return any(node["name"] == "n3" for node in pool.status()["nodes"])


def servers_up():
    return sum(server["up"] for server in pool.status().get("meta", []))


racked.start = start_and_note
pool = racked.RackedPool(4, 0, "16MiB")
pool.end(SIGKILL, "n3")
wait_until(pool.whole, "the death to be noticed")
if "control" not in sys.argv:
    metas["m2"].send_signal(SIGSTOP)
pool.cli("retire", "n3", "--dead")
assert not listed()
metas["m2"].send_signal(SIGCONT)
wait_until(lambda: servers_up() == 3, "the server to be back")
time.sleep(10)
if back := listed():
    print("status says:", pool.status()["problems"])
    pool.cli("retire", "n3", "--dead")
    assert not listed()
verdict(back, f"the status {'lists' if back else 'does not list'} the retired node")
