# 1,808 nodes again

## The question that one machine leaves open

Do about 1,800 nodes lose any saved object, give up any sound node or depose a sound metadata server, at a load that plain sockets carry and at one that they do not,
also when a metadata machine and then a rack are lost?

[The first run](sixteen-racks.md) did all three. On one machine, 36 servers in six racks no longer give up a node. But that run's collapse came of its number of callers: their detours
used up the metadata servers' descriptors and packets. 1,808 busy nodes and their clients took 100 cores, so 32 cannot show it.

The smallest cluster that can answer is the same as before: three machines for metadata, and sixteen of eight cores with 113 nodes each.

## The answer

**0.5.0 still lost an object that had its redundancy. With the fixes none was lost, in five runs.** The pool still collapses under a load that plain sockets carry, and a metadata server whose machine drops
many packets is still replaced.

Each row is one run of the step `losses` or `sockets` of [the schedule](../bench/machines/README.md), and no run is left out. [These are the reports.](results/sixteen-racks-again/) All had these flags, which are the first run's as far as its reports show them:

```sh
--link=0.005 --mtu=9000 --queue=200000 --memory=10000000 --scale=0.01 --timeout=40 --seconds=90
```

| Store | Load | Restores failed | Hits; ideal | Objects lost | Sound nodes given up, by each server | Sound servers replaced | Most descriptors |
|---|--:|--:|--:|--:|--:|--:|--:|
| Plain sockets | 50% | 0.02% | 62%; 62 | | | | |
| Plain sockets | 80% | 1.4% | 64%; 64 | | | | |
| 0.5.0 | 15% | 0.3% | 48%; 56 | 0 | 0, 0, 0 | 0 | 10,448 |
| 0.5.0 | 50% | 45% | 5%; 62 | **2** | **37, 42, 12** | 0 | **19,999** |
| First fixes | 50% | 64% | 13%; 62 | 0 | 4, 0, 0 | 3 times | **19,999** |
| First fixes | 80% | 56% | 0.8%; 64 | 0 | 0, 1, 0 | twice | 18,635 |
| Final | 15% | 0.03% | 49%; 56 | 0 | 0, 0, 0 | 0 | 6,563 |
| Final | 50% | 40% | 6%; 62 | 0 | 0, 0, 0 | twice | 12,830 |
| Final | 80% | 57% | 0.4%; 64 | 0 | 3, 3, 1 | 0 | 15,053 |

No byte was wrong. Lost objects are counted among those of the recording clients, which store 500 to 1,800 keys in a run, and leave out single copies in the lost rack. Of 0.5.0's two, one had five pieces: one in
the lost rack, and one on a sound node that had been given up. The other was a single copy on such a node. The counts of nodes come from logs that drop repeated lines, so they are lower bounds.
Plain sockets do not carry 80%: their p99 was a timeout, and their slowest hundredth of Puts took over 100 s.

## The machines

They were virtual, with eight AMD EPYC cores each, and their traffic went through tunnels on those cores. In plain streams a rack received 2.5 to 4.4 Gbit/s, where the load is 0.3 at 50%. **That measured the wrong thing.**
The limit was packets: under kvtarn at 50%, a rack's cores were 80% busy, and its tunnel dropped 7 to 26% of what it sent. kvtarn made a rack take 29,000 packets a second, and plain sockets 12,000 for ten times the restored bytes.
The hosts also took cores away: two fifths of the first metadata machine's busy time was stolen. The limit of 20,000 descriptors could not be raised.

## What was wrong

1. **Detours took every descriptor.** A lost packet silences a connection for long enough to try a detour, and callers never closed one. Once no descriptor was left, a node whose connection had broken could not make another.
2. **One stalled connection was enough to give a node up.** The first sound nodes went while descriptors were left, and each at one server only.

[The bug's entry](bugs/detours-swamp-a-large-pool.md) has the fixes. The first ones left two holes, which these runs showed. A detour to a swamped server held up to eleven descriptors while it dialled, and was counted as two.
And a server asked the others about a node only after 7.5 s, so one node was given up 11 s after another server had heard it.

No login was refused as "passed on". [That bug](bugs/honest-login-called-passed-on.md) was still there, but hidden for these servers.

## What is still wrong

- **The collapse.** At 50%, the links were half busy and the pool gave a twelfth of what plain sockets did. Nothing admits restores by what the network carries. Nor have we found out why kvtarn needs so many packets here.
- **A node that no server hears for 13.5 s is given up,** as promised. At 80%, that was the three which both live servers gave up, within 2 s of each other. We did not trace the fourth.
- **A server that is silent for 300 ms is replaced,** as promised. Every needless failover had that reason, and none the [old rule for slow servers](late-is-not-dead.md). At most of those times, probes between the metadata machines were being lost too.
  With the first fixes at 50%, the first machine answered under a tenth of them for 20 s. It dropped both its backups, and then missed the others' challenge, so its shards were rebuilt from the nodes. It led nothing when it gave up its four nodes.
  It is not shown whether the host or the fixes made that run so much worse than 0.5.0's. A server of 0.5.0 was also replaced, beside plain sockets, when its machine answered no probe for 3 s.
- **Backups were dropped dozens of times** in the final run at 50%, for holding up a round for 900 ms. Each time their shards were copied again.

**The checker failed every run,** and we changed none of its limits. It objected to 25 to 221 reads of saved keys in each. Each ran out of time, was shed, or said "unavailable", or else read past gaps and so gave no reason. None said "miss" for that key.
It is not told that the links are capped. It also objected that the pool never filled. In four runs the audit found space in use, and leaders were then still storing the main job's late Puts, after the Clear.
Only for 0.5.0 at 50% did it object to lost replicas, 21 times.

In the rehearsal the audit failed on a Put of 5.5 MB, which had 5 s on links of 5 Mbit/s. It now puts objects of the recording clients' sizes.

All this took 120 core-hours.
