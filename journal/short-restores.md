# Keeping short restores ahead of long ones

## The problem

A restore of one chunk has a p99 of 6 to 8 ms on an idle pool, and of 20 to 70 ms at 100 Gbit/s. The aim was five times idle.

## The guess, and what was built

The guess was queueing inside the client: in a burst all eight of its threads are busy with a long restore, and the control
threads wait for a core. Commit `52a1022` has two remedies behind `KVTARN_TRIAL`. An **express lane** gives restores of up to
64 MiB threads and connections of their own. **Short time slices** (`sched_setattr`, 0.3 ms) get a waking thread a core sooner.

p99 of all restores, and of one-chunk restores, in ms. 16 s at 100 Gbit/s on a 32-core AMD EPYC; in each row the runs went in the
order that the last column gives.

| Traffic, seed | Neither | Slices for control threads | Both, and slices for nodes | First |
|---|---|---|---|---|
| chat, 31 | 89, 37 | | 100, 33 | neither |
| shared, 32 | 65, 21 | | 66, 52 | neither |
| mix, 33 | 79, 31 | | 71, 41 | neither |
| chat, 34 | 91, 40 | 86, 45 | 76, 40 | both |
| shared, 35 | 84, 47 | 79, 55 | 74, 45 | both |
| mix, 36 | 76, 38 | 66, 50 | 62, 42 | both |

The guess was wrong. The lane did nothing for one-chunk restores, and its gain in the overall p99 is about what going first is
worth. It doubled a client's threads, so `56c37d9` removed it. The short slices stayed, on weak evidence: they are twenty lines and
cost nothing, and the median was a little lower in all three rows.

## Still open

The tail sits at 40 to 60 ms even at 40 Gbit/s, which looks like a timer and not like a queue. Delayed acknowledgements were the
next suspect. On scan traffic at 40 Gbit/s, one-chunk p99 was 53 ms as it stands, 61 with `quickack` on the route, and 53 with 4 MB
receive buffers and no slow start after idling. So it is none of those. In runs of ten seconds most connections are new, and the
p99 is the second or third worst of a few hundred restores. The next step is a long run that records, for each slow restore, when
its lookup was answered, whether it had to dial, and when its first byte came.
