"""Quotas came with protocol 5. This file can go once the last release has them too."""

import json

from harness import KIB, missing, save, wait_until
from releases import NEW, OLD
from test_rolling_upgrade import replace, start_pool

# Two metadata servers may each evict for the same excess. An object takes 64 KiB, which must be well
# within the 5% by which the tenant may fall short.
LIMIT = 4000 * KIB


def test_a_quota_waits_for_the_upgrade_and_outlasts_a_rollback(make_pool):
    pool = start_pool(make_pool, OLD)
    servers = pool.names("meta")
    client = pool.client(namespace="chat/model")

    def space() -> int:
        return json.loads(pool.run("namespaces", "--json").stdout)[0]["stored_bytes"]

    for name in servers:
        error = pool.run("quota", "chat/*", LIMIT, code=3).stderr
        assert any(pool[older].listen in error for older in servers[servers.index(name) :]), error
        replace(pool, name, NEW)
    pool.run("quota", "chat/*", LIMIT)  # The nodes are still of the last release.
    save(client, "upgraded", 200, 10 * KIB)
    wait_until(lambda: 0.95 * LIMIT <= space() <= LIMIT, "chat to be at its limit")

    for name in servers:
        replace(pool, name, OLD)
        save(client, f"without-{name}", 50, 10 * KIB)
    assert not missing(client, save(client, "rolled-back", 200, 10 * KIB))
    OLD.run("clear", "other/*", "--dir", pool.dir)  # The last release rewrites the record.

    for name in servers:
        replace(pool, name, NEW)
    wait_until(lambda: 0.95 * LIMIT <= space() <= LIMIT, "the quota to hold again")
    assert [quota["limit_bytes"] for quota in json.loads(pool.run("quota", "--json").stdout)] == [LIMIT]
