"""The Helm chart's etcd on a cluster whose pods have IPv6 addresses: its flags for listening, with POD_IP put
in as Kubernetes does.

It passes if etcd keeps running. `control` gives the pod an IPv4 address.
"""

import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from verdict import verdict

address = "10.77.0.1" if "control" in sys.argv else "fd77::1"
subprocess.run(["ip", "addr", "add", address, "dev", "lo"], check=True)
template = Path("deploy/helm/kvtarn/templates/etcd.yaml").read_text()
flags = [flag.replace("$(POD_IP)", address) for flag in re.findall(r"--listen-\w+-urls=\S+", template)]
assert len(flags) == 2, flags
etcd = subprocess.Popen(
    ["etcd", f"--data-dir={tempfile.mkdtemp()}", "--advertise-client-urls=http://localhost:2379", *flags],
    stderr=subprocess.PIPE,
    text=True,
)
time.sleep(3)
ended = etcd.poll() is not None
verdict(
    ended, f"etcd exited with {etcd.returncode}: {etcd.stderr.readline().strip()}" if ended else "etcd runs"
)
