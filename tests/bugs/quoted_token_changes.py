"""A token in double quotes becomes another token when it is left alone in its file, in step 3 of a rotation.

A comment line now marks such a passphrase, in place of the quotes. Here each of the three steps
is followed by a restart, with a copy of the file made at start-up, as under the packaged systemd units.
Passes if the node keeps its memory. With `live`, nothing restarts, and it passes if a tenant's token that
was made in step 2 works after step 3. With `control`, the new token needs no quotes.
"""

import shutil
import sys
import time

import kvtarn
from harness import MIB, free_address, missing, save
from lib import TOKEN, new_pool
from verdict import verdict

NEW = (
    "correct-horse-battery-staple" if "control" in sys.argv else "# passphrase\ncorrect horse battery staple"
)
pool, listen = new_pool(nodes=0, replicas=1, token=TOKEN), free_address()
file, copy = pool.dir / "token", pool.dir / "copy"


def replace(*lines: str) -> None:
    (pool.dir / "next").write_text("\n".join(lines) + "\n")
    (pool.dir / "next").rename(file)
    time.sleep(2)


if "live" in sys.argv:
    pool.add_node("n")
    replace(TOKEN, NEW)
    replace(NEW, TOKEN)
    tenant = pool.client(namespace="a/model", token=pool.token("--write=a/*"))
    objects = save(tenant, "k", 10, MIB)
    replace(NEW)
    try:
        verdict(missing(tenant, objects), "the tenant was let in")
    except kvtarn.Rejected as error:
        verdict(True, f"the token that was made in step 2 is refused: {error}")

node = pool.add_node("n", "--token-file", shutil.copy(file, copy), listen=listen)
objects = save(pool.client(), "k", 10, MIB)
for step in ([TOKEN, NEW], [NEW, TOKEN], [NEW]):
    replace(*step)
    node.terminate()
    assert node.wait() == 0
    node = pool.add_node("n", "--token-file", shutil.copy(file, copy), listen=listen)
lost = missing(pool.client(token=None, token_file=file), objects)
verdict(lost, f"{len(lost)} of {len(objects)} objects are gone")
