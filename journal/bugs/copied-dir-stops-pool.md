# A command on a copied `--dir` acted on the original pool

**How it showed.** `kvtarn down` on the copy stopped the original.

**Found by** the review of 0.4.0, as a lead.

**Cause.** pool.json holds process ids and ports.

**Fix.** It also says where it was saved. A copy is refused while the pool in that folder runs on the same ports.

**Cost.** None.

**Test.** `tests/bugs/copied_dir_stops_pool.py`.
