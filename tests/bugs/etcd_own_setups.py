"""etcd_own_setups config-file|password|control

A metadata server is given an etcd 3.4 of the operator's own: one that reads its settings from a file, or one
with users and passwords.
`config-file` passes if the server runs, or names the setting that it needs (enable-grpc-gateway).
`password` passes if the server runs, or refuses the URL without printing its password. It needs etcdctl.
`control` has that setting in the file, and no users.
"""

import subprocess
import sys
import time

from hosts import HUB, Site, sh
from verdict import verdict

site, mode, url = Site(), sys.argv[1], "http://127.0.0.1:2379"
gateway = "" if mode == "config-file" else "enable-grpc-gateway: true\n"
(site.dir / "etcd.yml").write_text(
    f"data-dir: {site.dir}/etcd\nlisten-client-urls: {url}\nadvertise-client-urls: {url}\n{gateway}"
)
site.spawn("etcd", "etcd", "--config-file", site.dir / "etcd.yml")
time.sleep(3)
if mode == "password":
    sh("etcdctl user add root:made-up-password; etcdctl user grant-role root root; etcdctl auth enable")
    url = "http://root:made-up-password@127.0.0.1:2379"
try:
    code = site.server("meta", "meta", f"--listen={HUB}:7001", f"--etcd={url}").wait(25)
except subprocess.TimeoutExpired:
    verdict("shards have changed" not in site.log("meta"), "the server runs")
log = site.log("meta")
shown = "made-up-password" in log if mode == "password" else "enable-grpc-gateway" not in log
verdict(shown, f"it exited with {code}: " + " ".join(log[log.index("kvtarn meta:") :].split()))
