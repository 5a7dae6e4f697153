# Where the main job's time goes

## The question that one machine leaves open

On 1,820 nodes, how far is a restore's wait from what the links allow, in which phase is the rest spent, and what gives way first as the load rises?

1,820 busy nodes take about 100 cores, and popular prompts and the metadata servers' packets grow with the fleet, so 32 cores cannot answer. The smallest cluster that can is [that of the last runs](twenty-six-racks.md).

## The table

These are single runs of the step `main` at 25% of the links' rate, and of `sockets`, on the same 29 machines. The build is e8649735, with gauges added. No byte was wrong.

```sh
--nodes=70 --link=0.005 --mtu=9000 --queue=200000 --scale=0.01 --timeout=40 --seconds=90 --memory=44000000 --buffers=64000000 --load=25%
```

| | kvtarn | Plain sockets |
|---|--:|--:|
| Restores that failed, of 12,546 | 358 | 0 |
| Wait: p50; p99, s | 2.2; over 40 | 1.4; 12.1 |
| The link limit for the same hits: p50; p99, s | 0.48; 6.4 | 0.87; 7.6 |
| **A restore, ms: typical; slowest 1%** | 2,200; 39,992 | 1,394; 14,297 |
| Lookup | 91; 135 | |
| In line for its own link | 222; 5,252 | |
| Transfer | 1,881; 34,582 | |
| **A publish, ms: typical; slowest 1%** | 4,068; 39,991 | 971; 26,009 |
| Claim | 107; 365 | |
| Another writer of the same keys | 422; 15,979 | |
| Sending | 3,202; 23,492 | |
| Commit | 336; 154 | |
| **Half of the servers had finished; 90%; the last, s** | | |
| At the link limit | 85; 90; 102 | 85; 91; 102 |
| Lookups | 84; 89; 90 | |
| Restores | 94; 113; 129 | 86; 94; 110 |
| Publishes | 102; 115; 130 | 87; 98; 118 |
| **Up to the 90%:** racks' cores computing; taken by the host | 33%; 11% | 16%; 11% |
| Links sending; disks busy | 36%; 0 | 29%; 0 |
| A reader's link was receiving, while it waited | 59% | 83% |
| **The slowest 126 restores waited for** a tree of relays | 110 | |
| A source's busy link; their own | 8; 2 | 0; 17 |
| A slow machine; a long prompt | 6; 0 | not told apart; 70 |
| A fault; metadata | 0; 0 | |

The link limit has each server's link carry only its own restores, in order of arrival, at TCP's payload rate. Requests arrive for 90 s.
