"""One start with too little --memory erases replicas that are intact on the node's SSD.

The number of replicas that a node's drives may list grows with --memory, and a node erased those beyond it.
Passes if every object is read after a start with less memory, and another with the right amount.
"""

from concurrent.futures import ThreadPoolExecutor

from harness import MIB, free_address, missing, save, wait_until
from lib import new_pool
from verdict import verdict

NODE, WRITERS, EACH = "node", 16, 7_950  # With 4 MiB a node may list 124,600, and with 256 MiB 132,900.
pool, listen = new_pool(nodes=0, replicas=1, memory="256MiB", meta_flag=["--shards=8"]), free_address()
flags = ["--ssd=1GiB", "--keep-memory=0"]
node, client = pool.add_node(NODE, *flags, listen=listen), pool.client()
with ThreadPoolExecutor(WRITERS) as threads:
    batches = list(threads.map(lambda i: save(client, f"w{i}", EACH, 100), range(WRITERS)))
    save(client, "filler", 300, MIB)
    wait_until(lambda: "SSD of" in pool.run("explain", "filler-20").stdout, "the objects to reach the SSD")
    for pool.settings["memory"] in ("4MiB", "256MiB"):
        node.terminate()
        node.wait()
        node = pool.add_node(NODE, *flags, listen=listen)
    lost = sum(threads.map(lambda batch: len(missing(client, batch)), batches))
verdict(lost, f"{lost} of {WRITERS * EACH} objects are gone")
