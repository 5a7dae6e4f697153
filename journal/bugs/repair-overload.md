# Repair made no progress while Puts were refused

**How it showed.** In a pool that was offered more Puts than its links carried, objects stayed short of a piece.

**Found by** the outside review of 3cd7f4d.

**Cause.** Repair waited behind Puts for links and for space, and its node took that wait for a stall.

**Fix.** It no longer gives way to them, and a wait in line is no stall. [operators.md](../operators.md) has the design.

**Test.** `tests/bugs/repair_overload.py`, and `test_repair_ends_while_puts_are_offered_faster_than_the_links_take_them`.

**Cost.** Not measured by itself.
