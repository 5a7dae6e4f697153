"""Ages of single namespaces keep their room after they are removed and the namespaces are cleared.

Each of a series of namespaces gets an age, which is removed, and is then cleared.
Passes if 500 rounds succeed.
"""

import tempfile
from pathlib import Path

from harness import Pool
from verdict import verdict

pool = Pool(Path(tempfile.mkdtemp()), meta=1, nodes=2)
pool.up()
for i in range(500):
    name = f"job-{i:04}/" + "m" * 190
    if (result := pool.run("max-age", name, "1h", code=None)).returncode:
        break
    pool.run("max-age", name, "--remove")
    pool.run("clear", name)
verdict(result.returncode != 0, f"round {i}: {result.stderr.strip()!r}")
