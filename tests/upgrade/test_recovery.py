"""A pool that has been rolled back is recovered by the last release's program."""

import base64

from harness import KIB, missing, save
from harness.etcd import call
from releases import NEW, OLD
from test_rolling_upgrade import replace

POOL_KEY = base64.b64encode(b"kvtarn/pool").decode()  # All that the last release keeps in etcd.


def test_a_recovery_after_a_rollback_keeps_what_was_stored_since_a_clear(make_pool, monkeypatch):
    monkeypatch.setattr("harness.program.BINARY", OLD.program)
    pool = make_pool(meta=1, nodes=1, replicas=1, meta_flag=["--shards=1"])
    etcd = pool["etcd-a"]
    (backup,) = call(etcd, "kv/range", key=POOL_KEY)["kvs"]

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
    assert not missing(pool.client(namespace="chat/model", timeout=60), objects)
