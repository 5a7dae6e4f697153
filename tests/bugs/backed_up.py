"""Three metadata servers, three nodes, and one etcd whose disk can be put back as it was at the start."""

import base64
import json
import shutil
import subprocess
import tempfile
from types import SimpleNamespace

import kvtarn
from harness import etcd, run, start, wait_until
from harness.holds import release_hold

ETCD = "--etcd=http://127.0.0.1:2379"
METAS = {f"m{i}": f"127.0.0.1:{7001 + i}" for i in range(3)}
ADDRESS = ",".join(METAS.values())
_QUIET = dict(stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
_FAST_CLOCK = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_REALTIME) time->tv_sec += 3600;
  return result;
}
"""


def fast_clock():
    """The environment of a process whose wall clock is an hour ahead."""
    library = f"{tempfile.mkdtemp()}/fast.so"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=_FAST_CLOCK, text=True, check=True
    )
    return {"LD_PRELOAD": library}


def kill(*processes):
    for process in processes:
        process.kill()
        process.wait()


class BackedUpPool:
    def __init__(self, record: bytes = b"", **meta_options):
        """`record` is what etcd holds at first, if anything."""
        self.folder, self.metas = tempfile.mkdtemp(), {}
        self._start_etcd()
        if record:
            key, value = (base64.b64encode(each).decode() for each in (b"kvtarn/pool", record))
            etcd.call(SimpleNamespace(name="etcd", listen="127.0.0.1:2379"), "kv/put", key=key, value=value)
        self.start_metas(*METAS, **meta_options)
        flags = f"--address={ADDRESS}", "--memory=128MiB"
        self.nodes = [
            start("node", f"--name=n{i}", f"--listen=127.0.0.1:{7100 + i}", *flags, **_QUIET)
            for i in range(3)
        ]
        self.wait_healthy()
        self.back_up()

    def back_up(self):
        self._etcd.terminate()
        self._etcd.wait()
        shutil.rmtree(f"{self.folder}/backup", ignore_errors=True)
        shutil.copytree(f"{self.folder}/etcd", f"{self.folder}/backup")
        self._start_etcd()
        self.wait_healthy()

    def _start_etcd(self):
        self._etcd = subprocess.Popen(["etcd", f"--data-dir={self.folder}/etcd"], **_QUIET)

    def etcd_serves(self):
        return subprocess.run(["etcdctl", "endpoint", "health"], **_QUIET).returncode == 0

    def start_metas(self, *names, **options):
        for name in names:
            self.metas[name] = start(
                "meta", f"--name={name}", f"--listen={METAS[name]}", ETCD, **_QUIET, **options
            )

    def put_back_old_disk(self):
        kill(self._etcd)
        shutil.rmtree(f"{self.folder}/etcd")
        shutil.copytree(f"{self.folder}/backup", f"{self.folder}/etcd")
        self._start_etcd()

    def recover(self):
        kill(*self.metas.values())
        run("recover", ETCD)
        self.start_metas(*METAS)

    def release(self) -> None:
        release_hold(ADDRESS)

    def signal_nodes(self, number):
        for node in self.nodes:
            node.send_signal(number)

    def client(self, namespace="chat/model", address=ADDRESS):
        return kvtarn.Client(address, namespace, timeout=15, threads=2)

    def problems(self):
        answer = run("status", "--json", f"--address={ADDRESS}", code=None).stdout
        return json.loads(answer)["problems"] if answer else ["no answer"]

    def wait_healthy(self):
        wait_until(lambda: not self.problems(), "a healthy pool")
