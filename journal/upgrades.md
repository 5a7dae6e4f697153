# Upgrading without losing the cache

*Two releases no longer share a pool: see [one protocol](one-protocol.md), and [the clients' own](clients-protocol.md). The rest shipped.*

**The problem.** Any change to the protocol meant stopping the pool and every engine together. The Kubernetes manifests restarted one node
every five minutes, which is 150 hours for 1,800. [warm-restart.md](warm-restart.md) is about a node's memory; this is about the rest.
The figures are in [results/restarts.md](results/restarts.md).

## Two releases in one pool

| Option | Verdict |
|---|---|
| A version for the whole pool, raised once every server is new, as in etcd and Kafka | It allows any change of format. But raising it closes the way back, and clients are not ours to count. Not built. |
| Trust protobuf to skip what it does not know | An older server would silently drop a request, or a setting when it rewrites etcd's record. |
| **A range of versions on each connection, and only additions** | Chosen, in 918b322. A format that lasts then takes two releases to change. |

The test builds the last release from git's history. A stored binary would be 20 MB for each release, and would stop running with the next
Debian. It swaps every server for the other release and back, while both releases' clients publish, restore and remove. It first compared
the two releases' messages by name, and so would have forbidden renaming a field, which no peer can see. Since e1d91af it goes by numbers.

The first real change that it crossed was quotas, protocol 5. It had found a bug before that, with the same code on both sides: a node's
graceful stop could leave a Put in doubt ([bugs/early.md](bugs/early.md)).

## Who decides what restarts next

| Option | Verdict |
|---|---|
| A DaemonSet's rolling update | It knows nothing of racks. One node at a time is a day, and 45 at a time are in many racks, so objects lose two pieces. |
| Each pod asks before it stops, and no more | Two racks that ask at the same moment are both told yes. It stays as a last guard. |
| A lock in etcd, which a rack takes | One more lease to expire at a bad time, and `status` would need the right to write. Not built. |
| An operator | A controller of our own to run for ever, for a job that ends. Not built. |
| **`kvtarn roll`, a loop that asks and then runs your command** | Chosen, in f02efba. The same loop serves ssh with systemd, and the chart's Job. |

## 1,800 nodes, on paper

Take 40 racks of 45 nodes. Each node has 96 GB of memory, and the pool holds 150 M objects in five pieces. A rack restarts at once.

| For each rack | Seconds | From |
|---|--:|---|
| Asking, and finishing Puts and transfers | 7 | Their limits. |
| Saving and loading the memory | 23 | The rate [measured](results/restarts.md#how-long-a-node-is-away) on one node. |
| Replacing the pod or the process | 10 | A guess. The image is fetched beforehand. |
| Reading 420,000 rows of a node's catalogue | 5 | [1.1 s for 100,000](results/ssd.md). |
| Taking in the rack's 19 M pieces | 15 | [47 s for the 60 M replicas of 30 M objects](results/metadata.md). |
| In all | 60 | |

Forty racks take 40 minutes, and the three metadata servers two more. **This has not been run,** and two things could spoil it.

- It counts on large racks. Racks of 8 nodes make 225 steps, and over three hours. A label may name several physical racks, so long as
  the pool has at least five labels.
- A node that is away for more than 13.5 s has repair begin for its pieces. That stops when it is back, but it uses the links meanwhile,
  and the next rack waits until nothing is left to repair. No measured restart was away for so long.

## A handover with claims still live

The upgrade test once saw a new client's Put end as `unknown` while a metadata server of 0.2.0 was being stopped. `tests/sim/scenarios/graceful_test.cc`
makes that happen at will, and `Claims::Close` gives the race in steps. 0.2.0 cannot be changed, so each side of the new release covers what it can.

| The ticket's issuer | The client | What keeps the Put from ending as `unknown` |
|---|---|---|
| New | Either | The issuer grants and renews no claims, and hands over when they have ended. A renewal is answered LAPSED, which both releases take as a reason to start over. |
| 0.2.0 | New | The client counts its sends of the publish. If the issuer turns every one away, or has gone before the first, the ticket was never published. That leaves a publish which is sent just as the issuer's process exits, and is never read. |
| 0.2.0 | 0.2.0 | A new heir lets the writer try again if the Removes that came between were its own, and of other keys. Nothing helps if the issuer gave a cutoff after the ticket, or if the heir is of 0.2.0 too. |

Real pools agree. On loopback, a client of each release ran six threads that published and removed small prompts, while three metadata servers were
restarted in turn 30 times. In two such runs with servers of 0.2.0, its own client had 9 of 60,225 Puts end as `unknown`, and the new client none of
61,311. In two runs with new servers, neither client had any, in 48,723 and 49,269.

Counting sends is sound only because a connection never repeats a frame by itself. The rest of the protocol does not rely on that, and the simulator's
network does repeat them, so the count is used for issuers of protocol 4 alone, and goes when that version does.

**So the upgrade test can still fail, through its client of 0.2.0.** It did so once, in `[metadata first-old]`, while the third server was being replaced
and before the heir's part above was written. The other engine removed a key of the same shard at about that time. Through 36 restarts between the two
releases, that client had 5 Puts of 9,708 end as `unknown` beside Removes and none of 38,487 without them, and the new client had none in either run.

Two other ways were thought through and not built. Handing the claims to the heir needs a new kind of log entry, and so two releases. Having the heir
remember which objects were erased would cover the rest of the last row when the heir is new. But a new heir has usually just joined, and knows nothing of what was
erased before its snapshot.
