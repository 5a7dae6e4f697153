# A metadata server that had been retired was reported as stuck

**How it showed.** Two of five were retired together. Both left, but one command waited out its timeout and failed, and `kvtarn up` then started that server again.

**Found by** a tester of the operator's tools.

**Cause.** The command watched through one other server, which had left too.

**Fix.** It asks any that answers. The order itself may still go to a server that is just leaving. That command then fails at once, having changed nothing, and can be repeated.

**Test.** `tests/bugs/retire_loses_its_witness.py`.

**Cost.** None.
