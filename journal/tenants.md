# Many tenants in one pool

**Problem.** Narrow tokens kept tenants out of each other's namespaces, and out of nothing else. One that could write `chat/*` used up
every place for cleared namespaces in 11 s, and then grew etcd to 2 GB. One that could only read evicted 119 of another tenant's 215
objects, by asking for fan-out copies. One that wrote a poolful and a half took another's objects from 40 to 0. And an operator could
see none of it, since servers knew namespaces only by their digests.

## Who is charged

A limit for each connection is no limit, since connections are free. A limit for each token would need a list of tokens, which servers
do not have. So the unit is the *tenant*: what precedes the first `/` of the namespace, which a token for `chat/*` cannot change. A
token such as `team-*` can make tenants up, so its whole pattern is charged as one. The shell marks each request with its tenant where
it checks the request's rights, and the logic never sees a token.

## Clears

| Option | Why not, or what it costs |
|---|---|
| Record nothing for a namespace that is empty. | An absent node may hold its objects. And one byte makes it not empty. |
| Forget an entry once its objects have been swept. | A node can be away for any length of time, and would bring them back. |
| A fixed number of entries for each tenant. | Too few for a large tenant, or too many for a thousand small ones. |
| **A sixteenth of what is still free.** | The rule by which a switch shares its buffer (Choudhury and Hahne). The first tenant can have about 500 entries, and forty that all take their fill still leave 700. |

etcd grew because every swap leaves a copy of the whole record until the next compaction, so what is paced is bytes as well as swaps.
Three hundred threads that cleared one namespace made 779 swaps in 4.3 s before, and make fewer than 95 now. The pause is one for all
tenants. That needs no table, and is fair, because one swap meets every request that is waiting.

## Fan-out copies

| Option | Why not, or what it costs |
|---|---|
| Check `local_node` against the connection's address. | Wrong behind a proxy or in a container, and a tenant with servers everywhere still gets half of every node. |
| Count only readers that really read. | Reading is cheap too. |
| Let a tenant's copies take only free memory. | A pool is meant to be full, so there would be no fan-out. |
| **A thirty-second of each node for each tenant.** | 3 GB of a 96 GB node, or six prompts of 512 MB. On a very small node a narrow token gets little fan-out. |

## Where names come from

Listing namespaces, clearing a prefix and charging a tenant all need names, and a key carries only a 64-bit digest of one.

| Option | Why not, or what it costs |
|---|---|
| Give half of the digest to the tenant. | Rights are checked by that digest. Two searches of 2^32 would forge one, where one of 2^64 is needed now. |
| Add the tenant's digest to every key. | 8 bytes more in every message, on every node and in the SSD's catalogue, and still no names. |
| Put names in the pool's record. | The first Put of a namespace would wait for etcd, and every failover would carry up to a megabyte. |
| Log them in each shard. | Exact across a failover, but lost when every metadata server restarts, and kept 64 times. |
| **Take the name from the connection's Hello, and save it in etcd afterwards.** | No message changes. For a moment after a failover, or if etcd has lost it, a namespace has objects and no name. |

The last looked unsafe for a Clear of a prefix, which cannot reach a namespace whose name is unknown. It is safe because every client
states its namespace before its first request, so the name is known by the time that anybody could read. It did need generations to be
ordered rather than equal: a namespace that is not yet known to be under a cleared prefix must not lose the objects that were stored after
the Clear. A test deletes the saved names, restarts every server, and reads both kinds.

The first draft let a narrow token use a namespace whose name ended in `*`. Servers took that for a pattern and did not record it, so its
objects would have been outside every count and every Clear of the tenant. Such a connection can now touch no key.

## Quotas

A tenant's keys hash to every shard, so its usage is spread over all the metadata servers, and a Put must not wait for them to add it
up. Only the last option of each table was built. The figures against the others are arithmetic.

**Who holds the count.**

| Option | Why not, or what it costs |
|---|---|
| A counter in etcd, or on one server. | A round trip more for every Put, and one more thing to fail over. |
| Each node holds a tenant to its share of that node. | Nodes know no names, and a prompt stays on few nodes. A quota of 256 GiB on 1,800 nodes is less than one prompt for each. |
| Each shard gets a 64th of the limit. | A quota of 256 MiB leaves a shard 4 MiB, which is less than one chunk with its parity. |
| Each server gets its shards' share, and tells nobody. | Hashing is uneven. Of 50 objects a server has 17, give or take 3, so a tenant would be evicted while a fifth under its limit. |
| **Each server counts its own, and reports changes every 10 ms.** | A new message, and a tenant is over its limit for some hundredths of a second. |

The danger in reports is a failover. The heir counts a shard's objects at once, while the old leader's last report still includes
them. With three servers that is a third too much, for which a tenant at its limit would lose a quarter of its cache. So a report names
its shards, and counts only while the record gives them all to its sender. The deliberate bug `quota_counts_a_shard_twice` leaves that
out, and the simulator catches it within 100 seeds. An early design also scaled the limit down to the shards that were accounted for.
That was dropped, since it could evict a tenant that was under its limit.

**Who evicts.** If the server with the coldest object always evicts, the order is exact, but only about a hundred objects go in a second,
since each turn costs a report. If the server that took the Put evicts, any rate is met, but a server that happens to hold little evicts
what is newest. So the first rule settles the last two objects of an excess, and beyond that every server evicts down to its share.
In the simulator, a tenant that writes 450 objects under a limit of 30 ends with exactly the last 30.

**Which object is the coldest.** The index had no order, because nodes choose what to evict.

| Option | Why not, or what it costs |
|---|---|
| Sample records, as Redis does. | With 1,000 tenants, 999 samples in 1,000 are somebody else's. |
| A list through the records, moved at every lookup. | A record's 128 bytes are full, and every lookup would miss the processor's cache twice more. |
| **A sorted set for each quota, corrected only at its head.** | About 30 bytes for each object, on its leader alone. A new leader must walk its shards to fill it. |

**Leases.** A lookup promises that its object stays for the lease, so a tenant that looks up all it writes has nothing to evict. Dropping
such objects from the index would break that promise and free no space, since nodes keep them until the lease ends. So that tenant's
Puts wait. It is the one case in which a quota holds up a Put.

**What went wrong.** Once a tenant's fan-out copies had taken their half of its quota, every lookup of a hot object searched all the
nodes for one that might take another. That was a third of the deciding thread's time in `kvtarn bench meta`, and is now one check before
the search. Eviction after a cut in a limit first ran at a fixed pace, whatever else the server had to do. It is now background work,
except for two evictions for each object that is stored.

**What a quota does not protect.** Six nodes of 64 MiB of memory and 192 MiB of SSD held 122 objects of one tenant, 40% of the pool,
while another wrote three poolfuls under a quota of a quarter. With no write budget, none of the 122 was lost, with one writer or
sixteen. With a budget of three drive-writes a day, 44 were evicted by their own tenant's writing and 66 more by the flood, since what
leaves memory is then not written. Those were single runs, on loopback. A share of the write budget for each tenant would mend that. It
needs nodes to know whose each replica is, and they do not.
