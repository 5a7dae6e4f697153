# The metadata servers at full size

A record of runs on releases 0.2.0 to 0.4.0 and the commits that led to them. Each section names its commit.

**Three servers carry the target load with nothing shed, at a lookup p99 of 6 ms with grouped keys and 10 with plain ones, where the aim is 5.** In four kills of a server no call failed or waited a second.
But p99 was 18 to 32 ms for the minute that the server took to catch up, and a rack's repair has not been measured, so plan on six.

The **target load** is 120,000 chunks restored and 15,000 Put each second, on 1,800 nodes that hold 30 million objects, each in four
pieces and a parity piece. It includes the renewals, fan-out, demotions, promotions and evictions that follow.
The servers and etcd are real. The nodes and clients are stand-ins that move no bytes. All shared one 32-core AMD EPYC virtual machine,
over loopback, and it ran nothing else. Each column is one run. [How each figure is measured.](../../docs/benchmarks.md#metadata)

**On this page a chunk is one object.** The vLLM connector makes eight objects of a chunk by default, and a restore of it takes nine lookups, so the same
servers carry far fewer of its chunks. [Sizing](../../docs/operations.md#sizing) has the sums for each engine.

## Three servers with 30 million objects

These two runs are of 8c574480, with four [lanes](../../docs/metadata.md#threads) in each server.

```sh
kvtarn bench meta --nodes 1800 --objects 30000000 --seconds 5 --fault kill --fault kill --fault rack --fault-seconds 75
```

| | Aim | Grouped keys | `--plain-keys` | |
|---|---|--:|--:|---|
| Lookup p50, ms | | 3.3 | 4.3 | |
| Lookup p99, ms | 5 | 6.0 | 9.6 | **missed** |
| Put p99, ms | | 15 | 23 | |
| Shed or failed, before the faults | 0 | 0 | 0 | met |
| Bytes an object | 160 | 141 | 142 | met |
| Cores of the busiest server | | 3.9 | 4.1 | |
| Loading from the nodes' inventories, s | 20 | 73 | 77 | **missed** |
| Longest lookup in each kill, ms | 1,000 | 228; 382 | 267; 257 | met in these four |
| Longest Put in each kill, ms | 1,000 | 438; 503 | 987; 968 | met in these four, barely with plain keys |
| Back in sync after, s | 30 | 50; 53 | 56; 68 | **missed** |
| Lookup p99 meanwhile, ms | 10 | 18; 32 | 23; 24 | **missed** |
| A rack's repair, s | 60 | | | **not shown** |

Each kill struck 22 shards while the pool had about 390,000 live leases, and no Put was refused. Both runs were stopped at 255 s, which was 51 and 26 s after the rack's loss, so the benchmark was made to print its report after each stage.
**Neither reached its audit,** so they say nothing of lost objects, wrong answers or leases cut short. Allow the command six minutes or more.

## Three servers with 3 million objects

These runs are `kvtarn bench meta --nodes 1800 --objects 3000000 --seconds 4` at da7b336, and each server had four [lanes](../../docs/metadata.md#threads). By default there is a narrow token, grouped keys, and a lookup before each restore.
No call failed, nothing was shed or lost, and no answer was wrong.

| Further flags | Lookup p50, ms | Lookup p99, ms | Put p99, ms | Cores of the busiest server |
|---|--:|--:|--:|--:|
| None | 3.7 | 7.6 | 19 | 4.0 |
| `--plain-keys` | 4.6 | 9.0 | 23 | 4.2 |
| `--bare --plain-keys` | 4.5 | 10.4 | 25 | 4.0 |
| `--objects 2000 --lookups 0 --puts 0` | | | | 0.28 |

With `--plain-keys`, no call failed in [nine kills of a server](../bugs/stand-in-holds-claims.md) shortly before 0.5.0. The longest Put of each waited 0.49 to 1.07 s.

**The rate past capacity and [a rack's repair](../repair-pace.md) have not been measured at full size with lanes.**
[The journal](../lanes.md) compares one lane with four.

## Three and six servers

The rest of this page is of earlier commits, with one deciding thread and the load that `--bare --plain-keys` now gives.

| Aim, on three servers | Three servers | Six servers | |
|---|---|---|---|
| Lookup p99 at most 2 ms | 7.7 ms (p50 2.6) | 3.0 ms (p50 1.4) | **missed** |
| At most 160 bytes an object | 140 | 141 | met |
| Lookup p99 at most 10 ms during 500 Removes | 23 ms | not run | **missed** |
| The same while a node is lost and repaired | 28 ms; worst second 119 | not run | **missed** |
| The same while a rack is | no valid run | 10.2 ms; worst second 15 | **missed** |
| The same during a drain | no valid run | not run | **not shown** |
| Five times the load | fell behind at twice, with 3 M objects | twice, at 17 ms; fell behind at three times | **missed** |
| The target load with 10,000 nodes | fell behind, with 3 M objects | not run | **missed** |
| Calls back within 1 s of a kill, ten times in ten | calls timed out | ten in ten; the longest 0.89 s | **missed** on three |
| No lease cut short, no object lost, no wrong answer | none | none, of 4.3 M leases tested | met |

Repairs were watched for about 9 s after the nodes were given up, and had not finished.

```sh
kvtarn bench meta --nodes 1800 --objects 30000000 --seconds 5 --drivers 8 --fault removes --fault node --fault-seconds 22 --fault kill
kvtarn bench meta --nodes 1800 --objects 30000000 --seconds 5 --meta 6 --drivers 5 \
  $(printf -- '--fault kill %.0s' {1..10}) --fault rack --fault-seconds 22 --ramp 3
```

The six servers ran b0ddf99. The three ran a trial build of ee36ede, with jemalloc preloaded and shorter turns. At b0ddf99 a run on three
servers, with Removes, a drain, a lost node and a kill, had not ended after 320 s and gave no figures.
[The journal](../metadata-speed.md#pieces-and-all-the-rest-of-the-work) has the likely cause, which has been removed. That has not been measured.

## Faults

Ten kills of the busiest of six servers, one after another in one run. Each struck 11 shards with about 350,000 live leases. No Put was refused.

| Kill | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Longest lookup, ms | 195 | 202 | 228 | 211 | 219 | 224 | 160 | 307 | 421 | 237 |
| Longest Put, ms | 421 | 295 | 332 | 326 | 438 | 295 | 219 | 894 | 447 | 514 |
| Back in sync after, s | 15.5 | 11.7 | 10.6 | 8.3 | 8.1 | 9.3 | 5.1 | 12.5 | 8.1 | 10.0 |

With three servers, each survivor gets half as much again, and that is all it can carry. In every such run some calls passed their 5 s
timeout. Pauses, cuts and the loss of all servers were last measured [on a lighter load](#an-earlier-lighter-load).

## Capacity

| Six servers | Chunks restored a second | Puts a second | Lookup p99, ms | Put p99, ms |
|---|--:|--:|--:|--:|
| 1x | 120,500 | 14,790 | 3.0 | 6.9 |
| 2x | 238,800 | 29,240 | 17 | 319 |
| 3x | 358,400 | 21,210 of 45,000 | 826 | 3,369 |

So plan on 20,000 reads and 2,500 Puts of objects a second for each server, which leaves room for a failure. The whole run used most of the
machine's cores, so it cannot show what more servers carry.

## How like a real pool the stand-ins are

`./dev measure stand-ins` makes the same requests of 16 real nodes and of the stand-ins. The aim was agreement within 10%, and it is **missed**.
In one run of 30 s on four shared cores, the items in all were within 1%, and the stand-ins sent 5% fewer frames. But they sent 14% more proposals to evict, and 13% fewer reports and copy items.
Nodes this small are not [unhurried](../../docs/metadata.md#routine-work-shares-the-heartbeat), as the target's are.

## With runs

Three servers with 1,800 nodes and 10 million keys of 224 KiB, at 540010fb. Nothing was shed or lost. [The journal](../runs-in-the-index.md) has the method, and the loads that failed.

| Mean prompt, keys | Reads; Puts a second | Lookup p99, ms (the aim is 5) |
|---|---|---|
| 256 | 1.2 million; 150,000 | 22, 14 and 16 in three runs |
| 32 | 480,000; 60,000 | 13 in one run |

## An earlier, lighter load

**These figures are a best case.** Objects had two whole copies, and the benchmark left out fan-out, renewals, demotions and promotions.

One run of each command, on a 32-core AMD EPYC virtual machine that ran nothing else. The servers, etcd and the stand-ins shared it,
over loopback. [How each figure is measured.](../../docs/benchmarks.md#metadata) The code is from 223ef80 to ac4ee97. Every run has
`--nodes 1800`, and unless it says otherwise 30 M objects, three servers and the **target load**: 120,000 lookups, 15,000 Puts and
15,000 evictions a second.

| Target | Measured | |
|---|---|---|
| Lookup p99 at most 2 ms | 1.65, 1.68 and 1.82 ms in three runs (p50 0.8) | met |
| At most 128 bytes an object | 99.2 to 99.5 | met |
| 150 M objects with 1 M live leases | carried, with 1.33 M leases, in 97.2 bytes an object; lookup p99 12.7 ms | met, but slower |
| Five times the load | 3 servers carry three times, and are at their limit at four; 6 servers carry five | **missed** on 3 servers |
| One Put for each lookup, 120,000 of each | 90,000 of each | **missed** |
| Lookups and Puts back within 1 s of a kill, pause or cut | 0.24, 0.53 and 0.84 s; 0.26 s with all leaders on one server | met; see the first cut below |
| No lease cut short | none of 5.0 M tested | met |
| No stored object lost | none, in an audit after every run | met |
| An empty server in sync within 30 s | 16 to 23 s | met |
| Lookup p99 under 10 ms meanwhile | 4.7 to 7.0 ms | met |
| Rebuilt within 60 s of losing all three | 47 s | met |

### Earlier faults

```sh
kvtarn bench meta --nodes 1800 --objects 30000000 --seconds 15 --fault kill --fault pause --fault cut
kvtarn bench meta --nodes 1800 --objects 30000000 --seconds 10 --fault cut
kvtarn bench meta --nodes 1800 --objects 30000000 --seconds 3 --all-leaders-on-one --kill-leader
kvtarn bench meta --nodes 1800 --objects 30000000 --seconds 3 --fault lose-all
```

| Fault | Shards | Live leases | Longest lookup | Longest Put | Longest eviction | Puts refused | Recovered in | Lookup p99 meanwhile |
|---|---|---|---|---|---|---|---|---|
| kill | 22 | 276,345 | 195 ms | 237 ms | 166 ms | 0 | 17.5 s | 7.0 ms |
| pause | 22 | 284,471 | 474 ms | 534 ms | 413 ms | 0 | 21.2 s | 5.3 ms |
| cut, by local port | 22 | 276,663 | **3,175 ms** | **2,313 ms** | 397 ms | 0 | 17.0 s | 5.2 ms |
| cut | 22 | 279,060 | 842 ms | 826 ms | 382 ms | 0 | 23.0 s | 5.7 ms |
| kill, all leaders on one | 64 | 276,864 | 215 ms | 262 ms | 139 ms | 0 | 15.6 s | 4.7 ms |
| lose all | 64 | 281,674 | | | 46.0 s | 667,515 | 47.2 s | |

No audit found a lost object, a wrong answer or a lease cut short. A leader meant to honour a 10 s lease for at most 276 ms longer,
counted from when it was asked for; 201 ms of that is the margin for clock rate. With all leaders on one server, lookup p99 before
the kill was 4.7 ms.

**The first cut** held some calls up for the whole 3 s outage. The benchmark dropped packets by the victim's local ports, and the
kernel gives those to other connections too: in three of five trials one was shared. A stand-in would then lose its line to a
healthy server, and 3.2 s is when TCP would next retransmit. That fits, but the run's own connections were not recorded, so **it is
an inference**. Since ac4ee97 the cut matches both ports, which is the second row.

### Earlier capacity

```sh
kvtarn bench meta --nodes 1800 --objects 30000000 --seconds 3 --drivers 6 --ramp 6 --meta-flag=--threads=4
kvtarn bench meta --nodes 1800 --objects 30000000 --seconds 3 --drivers 6 --ramp 6 --meta 6
kvtarn bench meta --nodes 1800 --objects 30000000 --seconds 3 --drivers 6 --ramp 6 --meta 9 --meta-flag=--threads=1
kvtarn bench meta --nodes 1800 --objects 30000000 --seconds 3 --drivers 6 --ramp 5 --lookups 30000 --puts 30000 --meta-flag=--threads=4
kvtarn bench meta --nodes 1800 --objects 150000000 --seconds 8 --leases 1000000 --drivers 6
```

Since `07193fa` a node confirms each replica that it is told to free, which closed a leak and costs capacity. With 3 M objects and
`--ramp 3`, in three runs each, lookup p99 at the target load did not suffer: 3.5 to 3.7 ms at `44feee3`, and 3.0 to 3.4 at `0860d1a`. At
three times the load it went from 4.4, 5.6 and 4.9 ms to **128**, 6.2 and 7.4. So three servers are now near their limit there. The
table below is from before that.

Lookup p99 in ms, over 3 s at each multiple of the target load. Where the servers fell behind, the brackets hold the multiple of
lookups that they still answered.

| Servers | 1x | 2x | 3x | 4x | 5x | 6x |
|---|---|---|---|---|---|---|
| 3 | 4.2 | 3.7 | 15 | 842 (4.0) | 1,652 (3.8) | |
| 6 | 1.9 | 2.3 | 3.9 | 8.9 | 37 | 1,556 (4.7) |
| 9 | 2.5 | 3.9 | 17 | 968 (3.5) | | |

Three servers are limited by their one deciding thread each ([why](../metadata-speed.md)). Six and nine want more threads
than the machine has cores, with the stand-ins' twelve, and the nine had only one socket thread each. So those rows are lower
bounds, and **this machine cannot show what nine servers carry**. Four socket threads are slower than the default two at 1x,
where they often sleep.

With as many Puts as lookups, lookup p99 was 2.1 ms at 30,000 a second, 3.4 ms at 60,000 and 6.9 ms at 90,000, where a Put's p99
was 233 ms. Offered 120,000 of each, the servers answered every lookup, with a p99 of 10.6 ms, and stored 86,000.

The 150 M objects took 310 s to load, against 252 s at e0c5e94; a first attempt was stopped by a time limit of 300 s. Holding 1.33 M
leases adds 130,000 lookups a second to the target load, and as many proposals to evict, each in a frame of its own.
