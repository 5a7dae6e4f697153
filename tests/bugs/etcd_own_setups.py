"""An etcd that reads its settings from a file has no JSON gateway, and a metadata server does not say so.

Passes if the server exits and names the setting. tests/cluster/test_token_files.py has a password's case.
"""

import subprocess
import tempfile
from pathlib import Path

from harness import run, wait_until
from verdict import verdict

URL, folder = "http://127.0.0.1:2379", Path(tempfile.mkdtemp())
settings = f"data-dir: {folder}/etcd\nlisten-client-urls: {URL}\nadvertise-client-urls: {URL}\n"
(folder / "etcd.yml").write_text(settings + "enable-grpc-gateway: false\n")
subprocess.Popen(["etcd", f"--config-file={folder}/etcd.yml"], stderr=subprocess.DEVNULL)
wait_until(lambda: subprocess.call(["etcdctl", "get", "anything"]) == 0, "etcd")
ended = run("meta", "--listen=127.0.0.1:7001", f"--etcd={URL}", code=None)
verdict("enable-grpc-gateway" not in ended.stderr, f"it said: {ended.stderr.splitlines()[-1]}")
