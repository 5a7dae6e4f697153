"""Three busy members of etcd must not look restored, through elections, kills and the replacement of a
member.

Others write to etcd all the while. The metadata servers reach it through every member, and each fault makes
them gauge its slack. Passes if there is no hold, and then one after a snapshot is restored with nothing else
to show it. A number says how often to go through the faults. The `etcd` on the PATH is tested.
"""

import contextlib
import json
import shutil
import signal
import subprocess
import sys
import tempfile
import urllib.request
from base64 import b64encode
from functools import partial
from typing import Any

from harness import repeatedly, run, start, wait_until
from verdict import verdict

MEMBERS = range(3)
URLS = [f"http://127.0.0.1:{2400 + i}" for i in MEMBERS]
PEERS = [f"http://127.0.0.1:{2500 + i}" for i in MEMBERS]
CLUSTER = "--initial-cluster=" + ",".join(f"e{i}={PEERS[i]}" for i in MEMBERS)
METAS = [f"127.0.0.1:{7001 + i}" for i in MEMBERS]
QUIET: dict[str, Any] = dict(stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
KEY = b64encode(b"other").decode()
folder, rounds = tempfile.mkdtemp(), int(sys.argv[1]) if sys.argv[1:] else 1
direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def ask(member: int, path: str, **request: Any) -> Any:
    with contextlib.suppress(Exception):
        return json.load(direct.open(f"{URLS[member]}/v3/{path}", json.dumps(request).encode(), timeout=2))


def identity(i: int) -> list[str]:
    return [f"--name=e{i}", f"--data-dir={folder}/e{i}", CLUSTER, f"--initial-advertise-peer-urls={PEERS[i]}"]


def start_member(i: int, state: str = "new") -> subprocess.Popen[Any]:
    urls = [f"--listen-client-urls={URLS[i]}", f"--advertise-client-urls={URLS[i]}"]
    flags = [f"--listen-peer-urls={PEERS[i]}", f"--initial-cluster-state={state}", "--snapshot-count=500"]
    return subprocess.Popen(["etcd", *identity(i), *urls, *flags], **QUIET)


def start_meta(i: int) -> subprocess.Popen[str]:
    etcd = ",".join(URLS[i:] + URLS[:i])
    return start("meta", f"--name=m{i}", f"--listen={METAS[i]}", "--shards=3", f"--etcd={etcd}", **QUIET)


def kill(*processes: subprocess.Popen[Any]) -> None:
    for process in processes:
        process.kill()
        process.wait()


def status() -> Any:
    return json.loads(run("status", "--json", "--address=" + ",".join(METAS), code=None).stdout or "{}")


def leader() -> int:
    def find() -> list[int]:
        answers = [ask(i, "maintenance/status") for i in MEMBERS]
        return [i for i, one in enumerate(answers) if one and one.get("leader") == one["header"]["member_id"]]

    return wait_until(find, "a leader of etcd", 60)[0]


def await_members() -> None:
    for i in MEMBERS:
        wait_until(partial(ask, i, "kv/put", key=KEY), f"member {i}", 60)


def restart_meta(i: int) -> None:
    """It gauges the slack through member i first, whatever state that is in."""
    kill(metas[i])
    metas[i] = start_meta(i)
    wait_until(lambda: sum(meta.get("in_sync", 0) for meta in status().get("meta", [])) == 9, "the pool", 90)


def replace(i: int) -> None:
    other, member_id = (
        (i + 1) % 3,
        wait_until(partial(ask, i, "maintenance/status"), "its id")["header"]["member_id"],
    )

    def listed() -> list[Any]:
        return wait_until(partial(ask, other, "cluster/member/list"), "the members")["members"]

    kill(members[i])
    wait_until(
        lambda: ask(other, "cluster/member/remove", ID=member_id) or len(listed()) == 2, "a removal", 60
    )
    shutil.rmtree(f"{folder}/e{i}")
    wait_until(
        lambda: ask(other, "cluster/member/add", peerURLs=[PEERS[i]]) or len(listed()) == 3, "a place", 60
    )
    wait_until(lambda: len(ask(3 - i - other, "cluster/member/list")["members"]) == 3, "the third member")
    members[i] = start_member(i, "existing")


members = [start_member(i) for i in MEMBERS]
await_members()
metas = [start_meta(i) for i in MEMBERS]
restart_meta(0)
# A put adds a revision, and a deletion of nothing adds to the slack.
writers = [partial(ask, i, "kv/put", key=KEY) for i in MEMBERS]
writers += [partial(ask, i, "kv/deleterange", key="AA==") for i in MEMBERS]
with repeatedly(*writers):
    for _ in range(rounds):
        paused = leader()
        members[paused].send_signal(signal.SIGSTOP)
        restart_meta((paused + 1) % 3)
        members[paused].send_signal(signal.SIGCONT)
        restart_meta(paused)

        killed = leader()
        kill(members[killed])
        restart_meta(killed)
        members[killed] = start_member(killed)
        restart_meta(killed)

        kill(*members)
        members = [start_member(i) for i in MEMBERS]
        await_members()
        restart_meta(0)

        replaced = leader()
        replace(replaced)
        restart_meta(replaced)
        await_members()
false_hold = status()["hold"]
last = wait_until(partial(ask, 0, "maintenance/status"), "a status")

kill(*metas, *members)
shutil.copy(f"{folder}/e0/member/snap/db", f"{folder}/backup")
tool = shutil.which("etcdutl") or "etcdctl"
for i in MEMBERS:
    shutil.rmtree(f"{folder}/e{i}")
    restore = [tool, "snapshot", "restore", f"{folder}/backup", "--skip-hash-check", *identity(i)]
    subprocess.run(restore, check=True, **QUIET)
members = [start_member(i) for i in MEMBERS]
metas = [start_meta(i) for i in MEMBERS]
restart_meta(0)
noticed = status()["hold"]
verdict(
    false_hold or not noticed,
    f"etcd {last['version']}, {last['raftIndex']} entries, {last['raftTerm']} terms: "
    f"{'a' if false_hold else 'no'} false hold, and the restore was {'' if noticed else 'not '}noticed",
)
