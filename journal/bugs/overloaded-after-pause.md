# After a pause, a client said "overloaded" in an idle pool

**How it showed.** 10 of 12 restores failed in the seconds after its process had been stopped for 30 s in mid-transfer.

**Found by** the outside review of 3cd7f4d.

**Cause.** The pause counted as time in which the link was busy, so the link seemed too slow for any chunk.

**Fix.** Two seconds in which nothing at all happens on a link are left out of its measurement, with the transfers that span them.

**Test.** `LinkQueue.TakesAPauseOfItsProcessForNoMeasurement`. `tests/bugs/overloaded_after_pause.py` shows it only if the pause falls
within a transfer.

**Cost.** Nothing that is known.

**Still open.** The tester who checked the promises found that shorter pauses, if they never cease, do the same: a client that is stopped for 0.5 s after every 10 ms gives up calls before their timeout.
That is `tests/bugs/starved_client_overloaded.py`. It now passes where the client gets its 10 ms, so it has cores of its own. On three overloaded cores it failed 5 runs of 13, each with up to 3 early ends in about 50 calls. No fix was tried, since the same measure is what turns work away under real overload.
