"""The chart cannot be upgraded by rendering and applying it, as GitOps tools do.   chart_gitops_upgrade
[control]

`helm template` always has revision 1, so the roll's Job keeps its name, and a Job cannot be changed. The
metadata servers and etcd get the new image; no roll replaces the nodes. It passes if a Job has the new image.
`control` uses `helm upgrade`. See kube.py for its needs.
"""

import sys

from kube import CHART, cluster, sh
from verdict import verdict

cluster()
for tag in ("old", "new"):
    chart = f"{CHART} --set image.tag={tag}"
    command = (
        f"helm upgrade --install {chart}"
        if "control" in sys.argv
        else f"helm template {chart} | kubectl apply -f -"
    )
    ended = sh(command, check=tag == "old")
print(*(line[:90] + " ... " + line[-30:] for line in ended.stdout.splitlines() if "invalid" in line))
print(
    images := sh(
        "kubectl -n kvtarn get sts,job -o custom-columns=NAME:.metadata.name,IMAGE:.spec.template.spec.containers[0].image"
    ).stdout
)
rolls = any("roll" in line and line.endswith(":new") for line in images.splitlines())
verdict(
    not rolls, f"the upgrade ended with {ended.returncode}, and {'a' if rolls else 'no'} Job rolls the nodes"
)
