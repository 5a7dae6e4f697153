"""LMCache's server remembers every key that it has ever stored, though the pool evicted it long ago.

    lmcache_server_grows [control]

vLLM gets new prompts until LMCache's own memory and the pool are both full, and then 150,000 more chunks. It
passes if those add under 15 MB to LMCache's server. `control` has no kvtarn adapter. Chunks are small, to get
many soon.
"""

import re
import subprocess
import sys
import time
from pathlib import Path

sys.path.append("examples")
import kvtarn
from l2_bench import kvtarn_adapter
from serving import LOGS, Server, new_prompt, running, tiny
from test_lmcache_behind_vllm import LMCacheServer
from verdict import verdict

if "control" in sys.argv:
    popen = subprocess.Popen
    vars(subprocess)["Popen"] = lambda words, **options: popen(
        [w for w in words if "--l2-adapter" not in str(w)], **options
    )
pool = kvtarn.local_pool(memory="64MiB")
cache = LMCacheServer(
    LOGS / "lmcache.log", kvtarn_adapter(pool, timeout=5), "--chunk-size=32", "--l1-size-gb=0.0625"
)
while not cache.answers():
    time.sleep(1)
model = tiny(
    "llama",
    num_hidden_layers=1,
    hidden_size=64,
    intermediate_size=64,
    num_attention_heads=1,
    num_key_value_heads=1,
)
with running(Server("a", model, cache.connector(), "--dtype=bfloat16", "--block-size=32", cache_mib=32)) as (
    server,
):
    sizes = []
    for part in range(7):
        for n in range(50):
            server.ask([new_prompt(4001, (part, n, one)) for one in range(4)])
        time.sleep(2)
        sizes.append(
            int(re.findall(r"RssAnon:\s+(\d+)", Path(f"/proc/{cache.process.pid}/status").read_text())[0])
            * 1024
        )
        stored = re.findall(
            r'lmcache_kvtarn_saved_objects_total{outcome="stored"} (\S+)', cache.metrics() or ""
        )
        print(
            f"{sizes[-1] / 1e6:.0f} MB; stored so far: {stored}; in the pool now: {pool.status()['objects']}"
        )
    grown = sizes[-1] - sizes[0]
    verdict(grown > 15e6, f"it grew by {grown / 1e6:.0f} MB, or {grown / 150_000:.0f} bytes for each chunk")
