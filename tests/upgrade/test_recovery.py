"""A pool that has been rolled back is recovered by the last release's program."""

import base64
import subprocess

import pytest
from harness import KIB, missing, save
from harness.etcd import call
from releases import NEW, OLD
from test_rolling_upgrade import replace

POOL_KEY = base64.b64encode(b"kvtarn/pool").decode()  # All that the last release keeps in etcd.
FAST_CLOCK = r"""
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_REALTIME) time->tv_sec += 3600;
  return result;
}
"""


@pytest.mark.parametrize("fast", [False, True], ids=["right clock", "fast clock"])
def test_a_recovery_after_a_rollback_keeps_what_was_stored_since_a_clear(
    make_pool, monkeypatch, request, tmp_path, fast
):
    monkeypatch.setattr("harness.program.BINARY", OLD.program)
    pool = make_pool(meta=1, nodes=1, replicas=1, meta_flag=["--shards=1"])
    etcd = pool["etcd-a"]
    (backup,) = call(etcd, "kv/range", key=POOL_KEY)["kvs"]

    with monkeypatch.context() as patch:
        if fast:
            library = tmp_path / "fast.so"
            compiler = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library]
            subprocess.run(compiler, input=FAST_CLOCK, text=True, check=True)
            patch.setenv("LD_PRELOAD", str(library))
        replace(pool, "meta-a", NEW)
    NEW.run("clear", "chat/*", "--timeout=60s", "--dir", pool.dir)
    client = pool.client(namespace="chat/model", timeout=60)
    objects = save(client, "key", 50, 16 * KIB)
    replace(pool, "meta-a", OLD)
    assert not missing(client, objects)

    pool.kill("meta-a")
    call(etcd, "kv/put", key=POOL_KEY, value=backup["value"])
    OLD.run("recover", f"--etcd=http://{etcd.listen}")
    replace(pool, "meta-a", OLD)
    if fast:
        request.applymarker(pytest.mark.xfail(reason="an open bug: 0.2.0 recovers to below the Clear"))
    assert not missing(pool.client(namespace="chat/model", timeout=60), objects)
