"""After a power cut the metadata servers return and the nodes do not. Every read misses and every Put is
refused, and no alert ever fires.

A restarted server has heard of no node, so the share of nodes that are up is 0/0. No rule looks at the nodes'
own scrapes, or at refused Puts. This scrapes the real pool, holds those figures for 50 minutes, and has
`promtool` (Debian's `prometheus`) evaluate the shipped rules.
Passes if any alert fires. With the argument `half`, half of the nodes return, and `status` then reports no
problem either. With the argument `control`, the metadata servers stay up.
"""

import json
import re
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

from harness import MIB, missing, save
from lib import new_pool
from verdict import verdict

pool = new_pool(nodes=6)
client = pool.client(timeout=1)
objects = save(client, "k", 10, MIB)
pool.kill(*pool.names("node")[: 3 if "half" in sys.argv else 6])
if "control" not in sys.argv:
    pool.kill("meta-a")
    pool.restart("meta-a")
time.sleep(16)


def scrape():
    figures = {}
    for server in pool.own_servers():
        labels = f'job="kvtarn-{server.role}",instance="{server.name}",pool="p"'
        try:
            text = urllib.request.urlopen(f"http://{server.http}/metrics").read().decode()
        except OSError:
            text = ""
        figures[f"up{{{labels}}}"] = int(bool(text))
        for name, more, value in re.findall(r"^(kvtarn\w+)(?:\{(.*)\})? (\S+)$", text, re.MULTILINE):
            figures[f"{name}{{{labels},{more}}}"] = float(value)
    return figures


# What the counters gain from this much use, they are taken to gain in every minute.
first = scrape()
lost, puts = len(missing(client, objects)), {client.put(f"new-{i}", bytes(MIB)).value for i in range(10)}
series = [
    dict(series=name, values=f"{value:f}+{value - first.get(name, 0) if '_total{' in name else 0:f}x60")
    for name, value in scrape().items()
]
test = dict(
    interval="1m",
    input_series=series,
    promql_expr_test=[dict(expr='ALERTS{alertstate="firing"}', eval_time="50m")],
)
(pool.dir / "test.yml").write_text(
    json.dumps(dict(rule_files=[str(Path("deploy/monitoring/alerts.yml").resolve())], tests=[test]))
)
result = subprocess.run(["promtool", "test", "rules", pool.dir / "test.yml"], capture_output=True, text=True)
firing = sorted(set(re.findall(r'alertname="(\w+)"', result.stdout + result.stderr)))
assert firing or result.returncode == 0, result
verdict(
    not firing,
    f"{lost} of 10 objects miss, and Puts are {puts}; alerts: {firing}; status: {pool.status()['problems']}",
)
