"""An honest tenant, far within any quota and in an almost empty pool, loses every object at a restart of a
metadata server, because of names that others have made up.

A namespace whose name was missing from a full key of etcd was disowned, and its objects were evicted. By
default a token for 'team-*' fills the victim's key with tenants whose names are shorter than the victim's,
so that the victim's is never kept. With `one`, a token for 'evil/*' keeps all 64 keys changing, so that the
victim's name is saved late, and the server is killed. With `three` there are three metadata servers, and one
is restarted in good order. The victim's client stays open, and idle.
Passes if nothing is lost. With `control` the pool has no quota.
"""

import itertools
import sys
import tempfile
import threading
import time
from pathlib import Path

from harness import KIB, Pool, missing, save
from harness.wire import namespace_id
from lib import TOKEN, Key, Message, Raw
from raw_writer import put
from verdict import verdict

ONE = "one" in sys.argv
pool = Pool(Path(tempfile.mkdtemp()), meta=3 if "three" in sys.argv else 1, nodes=2, token=TOKEN)
pool.up()
scope = "evil/*" if ONE else "team-*"
if "control" not in sys.argv:
    pool.run("quota", scope, "64MiB")
token, stop = pool.token(f"--write={scope}"), threading.Event()
victims = [f"chat/meta-llama/Llama-3.1-70B-Instruct/{i}" for i in range(8 if ONE else 1)]
with Raw(pool.servers("meta")[0].listen, TOKEN, "any") as line:
    line.put(Message(map_request={}))
    leader = line.get().map.shards[0].leader


def store(name):
    with Raw(leader, token, name) as meta:
        put(meta, token, name, Key(name_space=namespace_id(name), low=1), b"x")


def names(form, keys):
    return (name for i in itertools.count() if namespace_id(name := form.format(i)) % 64 in keys)


def keep_changing(made):
    for name in made:
        if stop.wait(0.05):
            return
        store(name)


if ONE:
    for key in range(64):
        for name in itertools.islice(names("evil/{:0500}", [key]), 63):
            store(name)
    pool.run("clear", "evil/*")
    threading.Thread(target=keep_changing, args=(names("evil/x{:0499}", range(64)),), daemon=True).start()
    time.sleep(35)
else:
    for name in itertools.islice(names("team-{:030}", [namespace_id(victims[0]) % 64]), 900):
        store(name)
    time.sleep(3)

clients = [pool.client(namespace=name, token=pool.token("--write=chat/*")) for name in victims]
objects = [save(client, "v", 20, 64 * KIB) for client in clients]
time.sleep(5)
assert not any(map(missing, clients, objects))
stop.set()
time.sleep(0.2)
meta = pool.names("meta")[0]
if ONE:
    pool.kill(meta)
pool.restart(meta)
pool.wait_healthy()
time.sleep(12)
lost = sum(len(missing(*each)) for each in zip(clients, objects, strict=True))
verdict(lost, f"the victim lost {lost} of {20 * len(victims)} objects")
