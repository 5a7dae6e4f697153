# What paces a rebuild, and a rack's repair again

**The [three changes](#three-changes) shipped in 0.6.0** (29be824d). They were first made in b32ecbc, which was [set aside](set-aside.md). The benchmark's shuffle of racks is in the tree too. The separate commits named below were not kept.
Awaiting more pages [did not ship](full-turns.md#the-rebuild), and its code was not kept. A rebuild of 30 million objects still refuses Puts for over a minute.

**Problem.** At 30 million objects the aims are 20 s for a rebuild from the nodes, and 60 s for a rack's repair. At 509b2c45 a rebuild under load took 127 s,
and 2.79 of 3.75 million pieces were repaired after 101 s. **Both aims are still missed, and neither was measured again at that size.**

Every run here was on six cores of a 32-core machine whose load average was 50 to 320. So processor times mean something, and wall times little.

## The rebuild

**Release 0.2.0's 47 s does not compare.** That was for two copies, or 60 million replicas. Five pieces make 150 million. An idle load of those takes 77 to 90 s,
which is less for each replica.

**The roofline.** A server adopts 50 million replicas, so 20 s allows 0.4 µs for each. Memory and the network are far from limiting that. Temporary counters
in one server gave these processor times, for an idle load of 3 million objects with three lanes:

| | µs a replica | Scaled to 30 million objects, s |
|---|--:|--:|
| The server's own thread, between the lanes' work | 0.75 | 37 |
| The longest lane of each turn | 0.42 | 21 |
| All the lanes | 0.90 | 45 |

So no number of lanes gives 20 s. Parsing pages, and sending and checking the log, would have to leave that thread. Its profile is flat: 20% in the kernel,
about 10% parsing, 5% copying, and no function of ours above 6%. The stand-ins take 0.7 µs a replica, which is 26 s on four processes, so they could not show 20 s either.

### Three changes

- **Backups did not prefetch for `ListReplica`,** which is four of each five entries. That came in with the entry. `RecordTable::Locate` fell from 42% of the backups' threads to 6% (b43756b9).
- **Late pages fed on themselves.** After 300 ms a page was asked for again, and its turn went to one more node. Both lengthen the queue, so the next pages were late too.
  The wait now grows with the number of nodes that are answering, up to a fifth of the grace period (5b5606a1). Nodes that have sent nothing do not count, so they hold up
  the others no longer than before. With 3 million objects and 200,000 leases, which overloads these cores, the old code's adoptions fell to none, and the run was stopped at 150 s.
  With all three changes the rebuild took 71 s. That is one run each, and the stand-ins' own backlog of proposals, which grows while a rebuild lasts, had a part in the stall.
- **Each poll of an overdue rebuild passed over every node that had finished.** That was 1.8% of the server's thread with 240 nodes, and grows with the pool. From the other end
  it is under 0.6% (dec74007).

```sh
kvtarn bench meta --objects 3000000 --nodes 240 --clients 60 --lookups 12000 --puts 1500 --seconds 2 --leases 20000 --fault lose-all
```

| Three runs each, in turn | 7d6b06b0's servers | 4c0ca334's |
|---|--:|--:|
| Rebuild, s | 27.0, 26.5, 23.5 | 23.5, 26.4, 23.5 |
| First load, s | 20.5, 19.7, 21.7 | 17.2, 21.9, 14.9 |
| The backups' threads, processor s | 47, 49, 50 | 30, 32, 28 |
| The servers' own threads, processor s | 72, 78, 79 | 71, 75, 70 |
| Lookup p99 before the fault, ms | 39, 12, 19 | 26, 20, 11 |
| Requests shed | 752, 64, 38 | 0, 0, 1,309 |

**The rebuild's time did not change beyond the noise.** Nothing was lost or wrong, and no lease was cut short. The benchmark gives no finite lookup p99 for the
recovery, with either build, since over a hundredth of those lookups fail.

### What failed

A server gives nodes' frames 0.3 ms of a turn, which is two or three pages, until they have waited for 25 ms. It awaits 42 pages. That many in each 25 ms
comes to 116 s at full size, which is near the 127 s. So 85ebc7d7 awaited 128 pages in a rebuild. Its one run fell into the stall above, which is how that was found, and it was taken out.
**The guess is still open:** try it again, now that the wait grows, on a quiet machine. Longer turns will cost lookups some time.

## The repair

Counters showed that 97% of the tries to start a repair found a node busy, with only about 130 of a server's 256 repairs going. **The benchmark caused that.** It put each
group of first objects in eight neighbouring racks. So a lost rack was repaired from eight of the other 39, and the nearest two each had a part in four of five repairs.
Real placement has no such order. 928a9114 shuffles the racks. **That corrects the benchmark, and makes no real repair faster.**

```sh
kvtarn bench meta --objects 1000000 --nodes 400 --clients 40 --lookups 4000 --puts 500 --seconds 1 --fault rack --fault-seconds 20
```

| Three runs each, in turn | 7d6b06b0 | 4c0ca334 |
|---|--:|--:|
| Thousands of pieces repaired, of about 125 | 44, 56, 58 | 57, 75, 70 |
| Lookup p99 meanwhile, ms | 41, 30, 30 | 27, 38, 40 |

With 2 million objects and 28 s, one run each, the shuffle alone gave 60,000 and 194,000.

Most steps now end at the server's limit on repairs at once. The limits were left, since [raising them once made lookups fail](repair-pace.md). A rack is given up after 13.5 s, so at full size
a server must repair 27,000 pieces a second. With 900 at once, each may take 33 ms, of which the bytes take 16. With the 256 of an overwhelmed server, 16,000 a second is the most.
