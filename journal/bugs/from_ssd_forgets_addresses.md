# `recover --from-ssd` forgets retired servers' addresses (open)

**Found by** a tester, as a lead. With one live server and two retired ones in their list, new callers are refused after the recovery. Nothing is lost.

**Cause.** `FactsOf` leaves all addresses out of a notebook.

**No fix was built.** Keeping them there would make each retirement a change of the facts, by which servers judge what etcd has lost. That needs the simulator's recovery scenarios first.

**Test.** `tests/bugs/from_ssd_forgets_addresses.py`.
