# A restore that outlasted two steps of a roll failed

**How it showed.** On busy links, restores with a timeout of 60 s ended as `unavailable` after 6 to 17 s, though only one holder was ever away.

**Found by** a tester of the operator's tools.

**Cause.** A chunk gave a replica up after three broken connections, for the rest of the call. The node was back a second later. When the next
one stopped, the chunk had no source left.

**Fix.** Before a chunk fails, each replica that was merely out of service, and that the leader still lists, gets one more try. It gets another
only after bytes have arrived, so a chunk whose holders are all gone still fails early.

**Test.** `tests/bugs/restore_spans_two_restarts.py`, and `OutlastsTheRestartsOfAllItsHoldersOneAfterAnother`.

**Cost.** A restore that cannot succeed makes four attempts at each holder, where it made three.
