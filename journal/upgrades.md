# Upgrading without losing the cache

**The problem.** Any change to the protocol meant stopping the pool and every engine together. The Kubernetes manifests restarted one node
every five minutes, which is 150 hours for 1,800. [warm-restart.md](warm-restart.md) is about a node's memory; this is about the rest.
The figures are in [docs/results/restarts.md](../docs/results/restarts.md).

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
graceful stop could leave a Put in doubt ([bugs.md](bugs.md)).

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
| Saving and loading the memory | 23 | The rate [measured](../docs/results/restarts.md#how-long-a-node-is-away) on one node. |
| Replacing the pod or the process | 10 | A guess. The image is fetched beforehand. |
| Reading 420,000 rows of a node's catalogue | 5 | [1.1 s for 100,000](../docs/results/ssd.md). |
| Taking in the rack's 19 M pieces | 15 | [47 s for the 60 M replicas of 30 M objects](../docs/results/metadata.md). |
| In all | 60 | |

Forty racks take 40 minutes, and the three metadata servers two more. **This has not been run,** and two things could spoil it.

- It counts on large racks. Racks of 8 nodes make 225 steps, and over three hours. A label may name several physical racks, so long as
  the pool has at least five labels.
- A node that is away for more than 13.5 s has repair begin for its pieces. That stops when it is back, but it uses the links meanwhile,
  and the next rack waits until nothing is left to repair. No measured restart was away for so long.
