# `--max-rate 10Gb` allowed 80 Gbit/s

**Found by** a tester, as a lead.

**Cause.** A size's unit may be in any case, so `Gb` meant `GB`.

**Fix.** This setting refuses a capital prefix with a small `b`. A node that was given one no longer starts. `10gb` is still bytes.

**Test.** A row of `tests/cluster/test_bad_input.py`.
