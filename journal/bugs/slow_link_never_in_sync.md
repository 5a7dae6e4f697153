# A server behind a slow link kept losing its copies

**Found by** a tester, as a lead.

**How it showed.** With 50,000 objects, a server joined over 5 Mbit/s in 15 s. At 2 Mbit/s servers gave each other up 13 to 57 times, and in two runs of three
it had only 20 and 38 of 64 shards after 100 s.

**Cause.** Each leader has two parts of 512 records on their way. Together they held up the rounds of the shards that were already copied for longer than a backup may lag.

**Fix.** A peer's parts begin at 64 records. They double when one is acknowledged within 50 ms, and halve when one takes over 150 ms. It now joins in 38 to 41 s, and
nobody is given up. At 1 Mbit/s it had 57 shards after 100 s.

**Cost.** Three more round trips for each new peer. If every acknowledgement takes over 50 ms, the copy takes up to eight times as many.

**Test.** `tests/bugs/slow_link_never_in_sync.py`.
