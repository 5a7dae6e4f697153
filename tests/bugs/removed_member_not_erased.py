"""One key that was removed from a run stayed on the drive for as long as the others were live.

This removes such a key and a plain one, and waits until the plain one has been erased.
Passes if the member has been erased too.
"""

import kvtarn
from harness import KIB, MIB, save, wait_until
from harness.marks import marked, marks_in
from lib import new_pool
from verdict import verdict

pool = new_pool(nodes=1, replicas=1, memory="8MiB", ssd="64MiB")
client = pool.client()
keys = kvtarn.group_keys(kvtarn.chunk_keys(range(256 * 4)))
assert all(result.cached for result in client.publish(keys, [marked(str(n), 64 * KIB) for n in range(4)]))
assert client.put("plain", marked("plain", 64 * KIB)).cached
save(client, "filler", 16, MIB)
wait_until(lambda: marks_in(pool.dir) >= {"3", "plain"}, "both to reach the drive")

assert client.remove(keys[3])
assert client.remove("plain")
wait_until(lambda: "plain" not in marks_in(pool.dir), "the plain key to be erased")
verdict(
    "3" in marks_in(pool.dir), "the files were searched for a removed member, after a later Remove was erased"
)
