# A stall ended in a frame that no client takes

**Found by** a tester, as a lead.

**How it showed.** One connection looked up 300,000 keys while its server's rounds waited for etcd. The answers came in a frame of 57 MiB, and a client hangs up
at 32. The library's own client did not get there with 512 restores of 256 keys.

**Cause.** All that a turn has for one peer went in one frame, and the end of a stall releases every held answer in one turn.

**Fix.** Such a frame is split. The log's frames need no such thing, since a turn stops adding batches at 8 MiB.

**Cost.** That one frame is parsed and encoded again.

**Test.** `tests/bugs/stall_overfills_frame.py`.
