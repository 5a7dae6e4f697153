"""A node that was away during an upgrade from 0.4.0 makes the whole pool miss, though etcd lost nothing.

While it was away, a flaky link to etcd began over 2,048 eras. 0.4.0 saved no past eras, so they are
deleted here. Passes if there is no hold. With `control`, they are left.
Time limit: 1800 s.
"""

import http.server
import json
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from typing import Any

import kvtarn
from harness import missing, repeatedly, run, save, start, wait_until
from verdict import verdict

ETCD, META = "127.0.0.1:2379", "127.0.0.1:7001"
ADDRESS = f"--address={META}"
QUIET: dict[str, Any] = dict(stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
folder = tempfile.mkdtemp()
direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class Flaky(http.server.BaseHTTPRequestHandler):
    """Passes calls on to etcd, but for one in four while `to_fail` lasts."""

    calls = to_fail = 0

    def do_POST(self) -> None:
        request = self.rfile.read(int(self.headers["Content-Length"]))
        Flaky.calls += self.path.startswith("/v3/kv/")
        if Flaky.to_fail and Flaky.calls >= 4:
            Flaky.calls, Flaky.to_fail = 0, Flaky.to_fail - 1
            return
        try:
            answer = direct.open(f"http://{ETCD}{self.path}", request).read()
            self.wfile.write(b"HTTP/1.0 200 OK\r\n\r\n" + answer)
        except OSError:
            return


def status() -> Any:
    return json.loads(run("status", "--json", ADDRESS, code=None).stdout or "{}")


def start_meta() -> subprocess.Popen[Any]:
    flags = ["--name=m", f"--listen={META}", "--replicas=1", "--shards=2", "--etcd=127.0.0.1:2400"]
    return start("meta", *flags, **QUIET)


def start_node(i: int) -> subprocess.Popen[Any]:
    flags = [f"--name=n{i}", f"--listen=127.0.0.1:710{i}", "--memory=64MiB", "--ssd=256MiB"]
    return start("node", ADDRESS, *flags, f"--dir={folder}/n{i}", **QUIET)


threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", 2400), Flaky).serve_forever).start()
subprocess.Popen(["etcd", f"--data-dir={folder}/etcd"], **QUIET)
meta, node, away = start_meta(), start_node(0), start_node(1)
wait_until(lambda: len(status().get("nodes", ())) == 2, "the nodes")
time.sleep(8)
away.terminate()
away.wait()
Flaky.to_fail = 100 if "control" in sys.argv else 2300
with repeatedly(*[lambda: run("get", "k", ADDRESS, code=None)] * 6):
    while Flaky.to_fail > 0:
        time.sleep(5)
for server in (meta, node):
    server.terminate()
    server.wait()
keys = subprocess.check_output(["etcdctl", "get", "--prefix", "--keys-only", "kvtarn/"], text=True).split()
for key in [key for key in keys if "/eras/" in key and "control" not in sys.argv]:
    subprocess.run(["etcdctl", "del", key], check=True, **QUIET)
start_node(0)
start_meta()
wait_until(lambda: status().get("ready"), "the upgraded pool")
client = kvtarn.Client(META, timeout=20)
objects = save(client, "k", 40, 4096)
start_node(1)
time.sleep(8)
hold, lost = status()["hold"], len(missing(client, objects))
verdict(hold or lost, f"there is {'a' if hold else 'no'} hold, and {lost} of 40 objects miss")
