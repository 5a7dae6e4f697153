"""`kvtarn up` cannot recover from the disk of an etcd member whose rejoin was cut short.

The steps of `kvtarn restart etcd-a` are made by hand, up to the promotion. Then every member is killed, and
the other disks are lost. Passes if `up` recovers from the learner's disk, a saved object is read, and a
removed one is not.
"""

import json
import shutil
import subprocess
import urllib.request
from pathlib import Path
from typing import Any

from harness import KIB, missing, save, wait_until
from lib import new_pool
from verdict import verdict

pool = new_pool(nodes=2)
client = pool.client()
objects, removed = save(client, "k", 1, KIB), save(client, "removed", 1, KIB)
assert all(client.remove(key) for key in removed)
member = pool["etcd-a"]
command = Path(f"/proc/{member.pid}/cmdline").read_text().split("\0")[:-1]
peer = next(each for each in command if each.startswith("--listen-peer-urls=")).partition("=")[2]


def call(name: str, path: str, **request: object) -> Any:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        return json.load(
            opener.open(f"http://{pool[name].listen}/v3/{path}", json.dumps(request).encode(), 2)
        )
    except OSError:
        return None


def listed() -> list[dict[str, Any]]:
    members = wait_until(lambda: call("etcd-b", "cluster/member/list"), "the members")["members"]
    return [each for each in members if each["peerURLs"] == [peer]]


pool.kill("etcd-a")
while old := listed():
    call("etcd-b", "cluster/member/remove", ID=old[0]["ID"])
shutil.rmtree(member.dir / "data")
while not listed():
    call("etcd-b", "cluster/member/add", peerURLs=[peer], isLearner=True)
wait_until(lambda: call("etcd-c", "kv/range", key="AA=="), "the other member to hear")
learner = subprocess.Popen([*command, "--initial-cluster-state=existing"], stderr=subprocess.DEVNULL)
wait_until(lambda: call("etcd-a", "kv/range", key="AA==", serializable=True), "the learner to catch up")
assert listed()[0]["isLearner"]
# It flushes that ten times a second.
wait_until(lambda: (member.dir / "data/member/snap/db").read_bytes().count(b"kvtarn/") > 64, "its database")
pool.kill("etcd-b", "etcd-c")
learner.kill()
learner.wait()
for name in ("etcd-b", "etcd-c"):
    shutil.rmtree(pool[name].dir / "data")

up = pool.run("up", "--detach", code=None)
if up.returncode:
    verdict(True, f"`up` said {up.stderr}")
pool.release()
pool.wait_healthy()
lost, back = missing(client, objects), len(removed) - len(missing(client, removed))
verdict(lost or back, f"{len(lost)} saved objects are gone, and {back} removed ones are back")
