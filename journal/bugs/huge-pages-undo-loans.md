# The kernel filled in the memory that a node had lent to its records

**How it showed.** An idle node with 430,000 small objects grew from 350 MiB past its bound of 401.

**Found by** a tester of the data path and the storage node.

**Cause.** A loan discards pages, and khugepaged filled those holes to make huge pages again.

**Fix.** The arena asks for no new huge pages while any memory is on loan. Those that it has stay.

**Test.** `tests/bugs/huge_pages_undo_loans.py`.

**Cost.** Pages that are replaced during a loan stay small. What that costs in speed was not measured.
