# Interrupted commands left a local pool that `up` did not mend

**How it showed.** After Ctrl-C in the first `up` with `--ssd`, every later `up` failed. After an interrupted `restart` of an etcd member,
`up` called a pool with two voters ready.

**Found by** the outside review of 3cd7f4d.

**Cause.** A pool that was never ready is made anew, but its nodes' folders kept the first one's label. And `up` took any member that was
running for a voter.

**Fix.** Those folders are emptied, and a member that is listed as a learner rejoins.

**Test.** `tests/bugs/up_interrupted.py`, with and without `learner`.

**Cost.** Nothing that is known.
