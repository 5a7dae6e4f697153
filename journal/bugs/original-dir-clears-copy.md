# Commands on a stopped pool's folder acted on a running copy

**How it showed.** A local pool was stopped, its folder copied, and the copy started. `kvtarn clear --dir ORIGINAL` then emptied the copy.

**Found by** a tester of the fix for `copied_dir_stops_pool`.

**Cause.** `--dir` only supplied addresses. A copy knows where it came from, but the original knows nothing of its copies. Any other pool that had taken the ports would have done as well.

**Fix.** If none of a folder's processes runs, whatever listens at any of their ports is not its pool. Commands then refuse the folder, and exit with 2.
`down` does nothing, since memory that is kept under those ports may be the other pool's. The pool's id could not tell them apart, because a copy has the same.

**Cost.** A pool whose processes were all started by hand, or run in another PID namespace, must be named with `--address`.

**A gap.** At first only the metadata servers' ports counted. A tester of this fix stopped the copy's servers and left its etcd running.
`down --dir ORIGINAL` then erased the 10 objects that the copy's nodes had kept.

**A follow-up.** Two testers found that an unrelated listener on one port made `down` succeed and leave all kept memory. It now fails if it leaves any, and names the folder for `kvtarn release-memory`.

**Tests.** `original_dir_clears_copy`, `busy_port_keeps_memory` and `original_down_drops_copys_memory` in `tests/bugs`.

**With nothing of either pool running,** `down` still erased the other's memory: 10 of 10 objects, in the case `stopped`. An image now says when its node's process started, and `pool.json` has that
for the last node that its folder started. If the image's is later, `down` leaves the memory, and fails as above. An image of 0.5.0 does not say, and is erased as before.
A memory folder named after the pool's folder lost on paper: moving a stopped pool would cost its memory, and earlier releases' images would not be found.
