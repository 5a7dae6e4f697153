# Commands on a stopped pool's folder acted on a running copy

**How it showed.** A local pool was stopped, its folder copied, and the copy started. `kvtarn clear --dir ORIGINAL` then emptied the copy.

**Found by** a tester of the fix for `copied_dir_stops_pool`.

**Cause.** `--dir` only supplied addresses. A copy knows where it came from, but the original knows nothing of its copies. Any other pool that had taken the ports would have done as well.

**Fix.** If none of a folder's processes runs, whatever listens at its metadata servers' ports is not its pool. Commands then refuse the folder, and exit with 2.
`down` succeeds and does nothing, since memory that is kept under those ports is the other pool's. The pool's id could not tell them apart, because a copy has the same.

**Cost.** A pool whose processes were all started by hand, or run in another PID namespace, must be named with `--address`.

**Test.** `tests/bugs/original_dir_clears_copy.py`.
