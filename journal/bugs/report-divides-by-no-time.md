# The report of a run on many machines divided by zero

**Found by** CI, in `tests/faults/test_machines.py`.

**How it showed.** `cores_by_program` raised ZeroDivisionError, and the whole report was lost.

**Cause.** Programs are read every 5 s, or less often on a busy machine, and a span of 8 s had one reading. The machines' load had the same mistake.
So had spans of no length or outside the readings, and bands with no request in them.

**Fix.** A span with under two readings takes its neighbours too. A share of nothing is zero.

**Test.** `tests/faults/test_machines_report.py`.
