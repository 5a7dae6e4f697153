# A forked child could take its parent's wake-up

**How it showed.** After a child had drained the `Completions` that it inherited, the parent was never told of another call.

**Found by** the outside review of 3cd7f4d.

**Cause.** They share one descriptor, which is written only when a process's own list stops being empty.

**Fix.** Any use of inherited `Completions` raises `ValueError`, as waiting for an inherited call does.

**Test.** `test_a_child_cannot_use_its_parents_completions`, and `tests/bugs/fork_shares_completions.py`.

**Cost.** Nothing that is known.
