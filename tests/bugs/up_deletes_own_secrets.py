"""The first `kvtarn up` in a folder destroys the operator's own `token` and `tls/` there, and says nothing.

Without a token flag it deletes `token`, and starts an open pool. With `tls`, it is given that file as
--token-file, and overwrites `tls/tls.key`, though --tls was not asked for. Passes if `up` refuses, or leaves
both as they were. With `control`, the pool gets a folder of its own beside them.

With `retry`, an `up` that was given that token has failed first. With `empty`, the folder is the pool's own,
and `--token ""` must not start an open pool.
"""

import sys
import tempfile
from pathlib import Path

from harness import Pool, run
from verdict import verdict

folder = Path(tempfile.mkdtemp())
(folder / "tls").mkdir()
files = {folder / "token": run("token", "--new").stdout.strip(), folder / "tls/tls.key": "the operator's key"}
for path, text in files.items():
    path.write_text(text)
pool = Pool(folder / "pool" if {"control", "empty"} & set(sys.argv) else folder)
if "empty" in sys.argv:
    up = pool.run("up", "--detach", "--nodes=2", "--memory=16MiB", "--token", "", code=None)
    verdict(up.returncode == 0, f"up ended with {up.returncode}, and said {up.stderr!r}")
if "retry" in sys.argv:
    del files[folder / "tls/tls.key"]
    (folder / "tls/tls.key").unlink()
    failed = pool.run("up", "--detach", f"--token-file={folder}/token", "--node-flag=--wrong", code=None)
    assert failed.returncode != 0 and (folder / "pool.json").exists(), failed
flags = ["--token-file", str(folder / "token")] if "tls" in sys.argv else []
up = pool.run("up", "--detach", "--nodes=2", "--memory=16MiB", *flags, code=None)
lost = [path.name for path, text in files.items() if not path.exists() or path.read_text() != text]
verdict(lost, f"up ended with {up.returncode}, warned {up.stderr!r}, and destroyed {lost}")
