# Each try of a roll took down another rack

**How it showed.** The outside review of 3cd7f4d rolled a pool to a release that cannot start. The roll stopped at the first rack. But the chart's Job was tried again, and each try left out what was down and took the next.

**The cause.** Once a rack has been given up and repaired, the gate rightly allows another, and a new roll knew nothing of the last.

**The fix.** A roll waits, and in the end fails, while every node of some labelled rack is down and not drained. That does not cover a rack that came back in part, or nodes with no label. So the chart's Job also fails
for good when the roll exits with 3. That setting was checked against Kubernetes' schemas, and never on a real cluster.

[Nodes with no label](roll-retried-unlabelled.md) were dealt with later.

**The tests.** `tests/bugs/roll_retried.py`, and `test_a_roll_does_not_begin_while_a_rack_is_down`.

**The cost.** A rack that is gone for good must be retired with `--dead`, or be forgotten after an hour, before a roll.
