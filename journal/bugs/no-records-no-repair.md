# Repair stopped on nodes that had run out of records

Three nodes were full of tiny objects at 55% of their drives. After a death, 200 copies failed each second, and 149,000 objects stayed short. A tester found it in 9484a8c.

**Cause.** A node reported all of its drives as room. So each repair was ordered not to evict, and found no space.

**Fix.** The space for which a node lacks records is reported as denied, like that of a full file system. See [the design](../recovery-on-slow-links.md).

**Test.** `tests/bugs/no_records_no_repair.py`.

**Cost.** None is known.
