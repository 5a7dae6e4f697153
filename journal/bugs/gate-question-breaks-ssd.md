# A question to the gate, during a passing error, cost the drives

**How it showed.** Flushes failed on two idle nodes for three seconds, and the gate was asked once meanwhile. Both drives were later given up, and 22 to 31 of 120 objects were lost.

**Found by** a tester of [the gate's new probe](gate-failed-ssd.md), which caused it.

**Cause.** After a failed flush a drive commits nothing again, and the probe's flush counted as one.

**Fix.** A flush that serves only probes fails the payloads that are being written, and nothing later.

**Test.** `tests/bugs/gate_question_breaks_ssd.py`.

**Cost.** None.
