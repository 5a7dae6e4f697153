"""An `up` after one that failed deletes the token and the key that the operator has put there since.

The first `up` has a token, and fails on a wrong flag. The operator writes a token and a key of their own into
the folder, and runs `up` again with no token flag. Passes if it refuses, or leaves both as they were. With
`control`, there was no first `up`.
"""

import sys
import tempfile
from pathlib import Path

from harness import Pool, run
from verdict import verdict

folder = Path(tempfile.mkdtemp())
pool = Pool(folder)
first, own = (run("token", "--new").stdout.strip() for _ in range(2))
if "control" not in sys.argv:
    assert pool.run("up", "--detach", f"--token={first}", "--node-flag=--wrong", code=None).returncode != 0
(folder / "tls").mkdir(exist_ok=True)
files = {folder / "token": own, folder / "tls/tls.key": "the operator's key"}
for path, text in files.items():
    path.write_text(text)
up = pool.run("up", "--detach", "--nodes=2", "--memory=16MiB", code=None)
lost = [path.name for path, text in files.items() if not path.exists() or path.read_text() != text]
verdict(lost, f"up ended with {up.returncode}, warned {up.stderr!r}, and destroyed {lost}")
