"""On Kubernetes, a release whose nodes cannot start takes down one rack after another, and not "one rack and
no more".

`kvtarn roll` does stop at the first rack, with code 3. But the chart's Job has `restartPolicy: OnFailure` and
the default `backoffLimit` of 6, so it is run again; and each new roll leaves out what is down, and goes on to
the next rack. This reads those two settings from the chart, and runs the roll as often as they would, up to
three times, with a timeout of 20 s in place of 15 minutes. Its command ends a node and starts none. Passes if
only one rack goes down, whether because the Job is not run again or because the second roll refuses.
"""

import re
import time
from pathlib import Path

from racked import RackedPool
from verdict import verdict

job = Path("deploy/helm/kvtarn/templates/roll.yaml").read_text()
limit = re.search(r"^\s*backoffLimit: *(\d+)", job, re.MULTILINE)
retries = 0 if "FailJob" in job else int(limit[1]) if limit else 6
flags = re.findall(r"--[\w-]+(?:=\S+)?", re.search(r"kvtarn roll(.*?)--run", job, re.DOTALL)[1])

pool = RackedPool(16, 8, "32MiB")
keys = pool.store(100)
for name, process in pool.running.items():
    Path(f"{pool.dir}/{name}.pid").write_text(str(process.pid))

for _ in range(1 + min(retries, 2)):
    roll = pool.cli(
        "roll", *flags, "--timeout=20s", "--run", f'kill "$(cat {pool.dir}/$1.pid)" && sleep 1', code=None
    )
    print(roll.returncode, *roll.stdout.splitlines(), roll.stderr.strip(), sep="; ")
    if roll.returncode == 0:
        break
    time.sleep(1)

down = sorted({pool.rack[name] for name, process in pool.running.items() if process.poll() is not None})
verdict(
    len(down) > 1,
    f"the Job is retried up to {retries} times; after {1 + min(retries, 2)} runs these of 8 racks are down: {down}",
)
