"""After one tenant's Removes, a shard whose copies are lost never opens again, though etcd is intact.

Its bars are read 500 packs at a time, and an answer from etcd may have 8 MiB. A pack names the namespaces
of its bars, so a tenant with many long names gets there in 13,000 Removes.
Passes if the pool serves after its metadata server has been killed, and another tenant's Remove still holds.
"""

import time

from harness import KIB, missing, save
from lib import TOKEN, Message, Raw, key_of, new_pool, tenant
from verdict import verdict

pool = new_pool(nodes=2, token=TOKEN, meta_flag=["--shards=1"])
victim = tenant(pool, "victim")
objects = save(victim, "k", 10, KIB)
token = pool.token("--write=chat/*")
names = [f"chat/{i}".ljust(512, "-") for i in range(512)]
lines = {name: Raw(pool.address, token, name) for name in names}
for turn in range(26):
    removes = {name: {"tag": turn + 1, "key": key_of(str(turn), name)} for name in names}
    while removes:
        for name, remove in removes.items():
            lines[name].put(Message(removes=[remove]))
        for name in list(removes):
            answer = lines[name].get()
            if answer.cutoffs:
                removes[name]["cutoff"] = answer.cutoffs[0].birth
            if answer.dones:
                assert not answer.dones[0].refusal
                del removes[name]

with pool.paused(*pool.names("node")):
    assert victim.remove("k-0")
    pool.kill("meta-a")
pool.restart("meta-a")
end = time.monotonic() + 60
while (problems := pool.status()["problems"]) and time.monotonic() < end:
    time.sleep(0.5)
if problems:
    verdict(True, f"a minute after the restart: {problems}")
gone = missing(victim, objects)
verdict(gone != ["k-0"], f"the pool serves, and {gone} miss")
