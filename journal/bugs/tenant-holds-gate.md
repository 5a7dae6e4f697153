# A tenant's false complaints kept the restart gate at no

**How it showed.** A tenant that complained of its own small objects stopped every roll.

**Found by** the outside review of 3cd7f4d.

**Cause.** Each replica was dropped on its word, so something always awaited repair.

**Fix.** The same as for [overlapping buffers](alias.md): a complaint only has nodes check their replicas.

**Test.** `tests/bugs/tenant_holds_gate.py`.

**Cost.** Nothing that is known.
