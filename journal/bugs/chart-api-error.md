# The chart's roll took a failed call to Kubernetes for "no such pods"

**How it showed.** A tester of the operator's tools had the stand-in for Kubernetes drop a call. If it was the first, the Job succeeded and replaced no node. If it followed a deletion, the roll went on to the
next rack while the last still ran, and two racks could be away at once.

**The cause.** The script piped curl into `jq --exit-status`. The pipe loses curl's status, and jq 1.6 exits with 0 when it has no input.

**The fix.** The script needs jq to print `true`, and curl tries again after any error. [A yes is now reserved](gate-two-askers.md), too, so two racks' hooks do not both hear one.

**The test.** `test_a_call_that_kubernetes_drops_is_not_taken_for_an_answer`. It was not run on a real cluster.

**The cost.** A call that is refused for good fails after half a minute, and not at once.
