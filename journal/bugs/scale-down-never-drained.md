# The chart's drain never began under two of the autoscalers that it named

**Found by** a check against outside sources. Two machines of eight were switched off after their notice, and 18 to 31 of 100 objects were lost.

**Cause.** The drain was only in a DaemonSet pod's stop hook. AWS's termination handler never ends such a pod, and Cluster Autoscaler does not on an empty machine.

**Fix.** A script beside the node watches its own machine, and runs `kvtarn depart` when that is tainted or deleted. A watch costs the API server one request a minute, where polling 1,800 machines would
cost hundreds a second. Having the pod delete itself would have reused the hook, but needs the right to delete any pod.

An autoscaler may take its taint back, so `depart --cancel` ends a departure. It must not end an operator's drain, and a command cannot tell which kind etcd has. So the metadata server now
decides: an order with `only_for` gives way to a drain without. That also ended a race, in which `depart` took the lapsing order of the node's last life for its own.

The hook also took a machine that `kubectl delete node` had removed for one that restarts. Two of AWS's taints were missing, and the janitor's URL lacked an IPv6 address's brackets.

**What is left.** No pod can make those two tools wait or taint, so the guide names a setting for each. The tools themselves were not run.

**Tests.** Those of taints in `tests/deploy/test_chart_pool.py`, and `Drains.ADepartureAndItsCancellationLeaveAnOperatorsDrainAlone`.

**Cost.** The nodes' role may list and watch machines, and each pod runs a shell, curl and jq.
