# A client that fell behind never caught up

**Found by** a tester of the system's limits.

**How it showed.** After a pause of the metadata servers of 2 s at 60% load, none of 9,700 restores was whole half a minute later, while the nodes idled.
After one burst of publishes, a client stored 140 keys a second of the 16,000 that it was offered, and a million claims lapsed.

**Cause.** Every key of every call was open at once. Each had its lease or claim renewed, and its request checked and repeated, on the client's one thread.
With a backlog that took all of the thread's time, so answers lay unread and were asked for again. The bound on claims was for each call, and only plain lookups had a line. Each turn also visited every call.

**Fix.** `CallLine` replaces that line, for lookups, restores and publishes. A call begins while those of its kind and of about its length have under 8,192 keys, 4,096 keys or 2,048 claims open. The others wait whole, and ask nothing.
A restore counts for less as it ages, just as it renews less often, so a slow link's own order still sees what waits for it. A turn polls only the calls that have been woken or are due.

**Not chosen.** A bound on unanswered requests would leave every waiting key's lease to be renewed, behind the first lookups of the others.

**Cost.** A restore can wait behind others of up to eight times its length that wait for a slow link or a silent server: 250 ms behind 4,096 keys, and 1 s behind 16,384.
One that has not begun in four fifths of its time says "overloaded".
Unloaded restores and publishes of 4 KiB to 16 MiB took as long as before, within the 15% by which three alternate runs on busy cores differed.

**Tests.** `Backlog.*` in the simulator, and `CallLine.*`.
