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
Puts wait. That was at first the one case in which a quota held up a Put; [the next section](#what-a-quota-is-charged-for) says why it is no longer.

**What went wrong.** Once a tenant's fan-out copies had taken their half of its quota, every lookup of a hot object searched all the
nodes for one that might take another. That was a third of the deciding thread's time in `kvtarn bench meta`, and is now one check before
the search. Eviction after a cut in a limit first ran at a fixed pace, whatever else the server had to do. It is now background work,
except for two evictions for each object that is stored.

**What a quota does not protect.** Six nodes of 64 MiB of memory and 192 MiB of SSD held 122 objects of one tenant, 40% of the pool,
while another wrote three poolfuls under a quota of a quarter. With no write budget, none of the 122 was lost, with one writer or
sixteen. With a budget of three drive-writes a day, 44 were evicted by their own tenant's writing and 66 more by the flood, since what
leaves memory is then not written. Those were single runs, on loopback. A share of the write budget for each tenant would mend that. It
needs nodes to know whose each replica is, and they do not.

## What a quota is charged for

**Problem.** At 3cd7f4d a quota counted the bytes of published objects, and nodes evict for much else. On six nodes of 128 MiB, a tenant
under a quota of 32 MiB took 50 of another's 60 objects with one publish, since every claim was granted before any was counted. One-byte
objects took 30 of 30. Write headers with no payload did as well, and so did a ticket that had lapsed 7 s before. And a reader made the
owner's quota evict, for fan-out copies that nodes had declined. Looking for more of the kind found four: tickets that are abandoned and then
used, objects that are removed under a long lease, objects that a slow reader pins after their eviction, and a publish with made-up seals.
[`test_quota_attacks.py`](../tests/cluster/test_quota_attacks.py) makes all but the last, which a unit test of the node has.

All are one fault, so there is one [account](../src/meta/tenants/account.h). It has two sums. What the tenant means to *keep* is brought down
to the limit by evicting. What is *passing* only makes Puts wait, because it will be free in a few seconds, and an eviction is for good. Only the last option of each table was built, and the figures against the others are arithmetic.

**When a claim is granted.**

| Option | Why not, or what it costs |
|---|---|
| Evict first, and grant only what then fits. | No overshoot on one server. But a writer that asks and goes away has evicted for nothing, and several servers would each need the others' leave. |
| Each server grants up to its shards' share of the limit. | A tenant under its limit would wait because its keys hashed unevenly. |
| Each server grants while the sum that it knows is under the limit. | An empty tenant that asks all three servers at once gets its limit three times. That is the deliberate bug `every_server_gives_all_the_room`. |
| **The same, but in any 20 ms a server gives away only its share of the room.** | Exact to one object for each server, while reports are prompt. A tenant at its limit can write about a quota's worth in a second before Puts wait. |

A claim that waits is answered again when there is room, as one that waits for another writer is, so the clients of 0.2.0 needed no change.

**How a ticket expires,** when no clock may travel.

| Option | Why not, or what it costs |
|---|---|
| The ticket carries its term. | A node cannot tell when the term began, and the writer chooses when to show it. |
| The leader tells the nodes of each ticket, or they ask about each. | A frame more for every replica, which a large pool's metadata servers cannot take. |
| A stamp from the node's heartbeat, and an old one is refused. | A client of 0.2.0 keeps its first ticket through every renewal, so its long publishes would fail. |
| **A stamp, and the node asks the leader only about an old one.** | Nothing more on the usual path, and a node remembers spent tickets for only a second or two. |

The stamp is under the ticket's one proof. A node of 0.2.0 sends no stamp and gets the proof that it expects, and a ticket with no stamp
counts as old.

**Fan-out copies.** Charging only those that were made was not enough: the reader's attack makes 30 MiB of real ones, where the owner had
20 MiB to spare. A token that cannot write now causes no eviction at all. The first version exempted only the copies that its own lookups
ordered. The test then failed now and then: the reader's demand was still counted when the owner came to read, and the owner's lookups ordered
copies that were charged. So no new copy is charged for 10 s after such a token has read. The price is that a tenant at its limit then gets
copies only within the margin.

**What went wrong.** With a least size for each replica, a quota of 1 MiB holds sixteen objects. None could be evicted in its first 100 ms, so a
publish of 2,000 would have taken 12 s. That protection now yields when claims are waiting. The publish still took 5.3 s, because a margin of 3%
was less than one object, and so one Put went through in each round. With a margin of at least 1 MiB it takes 0.5 to 0.8 s. A publish of 140 objects of 4 MiB
under a quota of 32 MiB takes 0.5 to 0.7 s. These are single runs on loopback, with one and with three metadata servers, on a busy machine of 32 cores.

An abandoned ticket was at first charged until its nodes would have asked about it, 1.6 s later. In the fault suite, where a tenth of the calls are
cut short on purpose, those charges filled the margin, and a tenant with plenty to evict stored 7,727 objects where the old code stored 14,555
(`./dev test faults --pool memory --quota 150MiB --seed 28483824`). The leader now revokes such a ticket at its nodes, and the charge ends with
the claim. Run side by side on a busy machine, the two then stored 11,826 and 14,660, and refused 13% and 12% of their Puts. That tenant writes its whole quota
about once a second and leases much of it, so some waiting is the price of the bound. The rest of the gap has not been traced.

**Aiming at a few nodes.** The account is for the pool, and eviction is by node. A writer that listed five of six nodes as ones to avoid put its
whole quota on the sixth, and evicted 22 of 30 objects so. We first took that for a hostile client's trick. But the stock client does the same with a long
prompt, which goes to one placement group.

| Option | Outcome |
|---|---|
| Ignore the list of nodes to avoid | Rejected. It would send Puts back to a node that has just failed them, and does nothing about groups. |
| An account for each tenant on each node | Rejected without building. That is tenants times nodes, kept in step between metadata servers. |
| Place a quota's Puts only on nodes that have room, counting its own tickets since the last heartbeat | Not enough. It lost 12 of 30 objects, because the *victim's* last Puts were not in the heartbeats either. |
| The same, counting everybody's tickets, and placing as usual if no node has room | Not enough. A tenant that evicts its own objects makes every node seem full until the next heartbeat, and then had its way. |
| **The same, but a Put waits for the next heartbeat if only those tickets are in its way** | Chosen. Neither attack in `test_quota_attacks.py` evicts anything. |

A Put is moved only if its usual nodes lack room, and only to a layout with as many data pieces. It never waits for other writers' claims, which they can renew for an hour.

This holds while most nodes have room. In a full pool every Put evicts something, and to send all of a tenant's to the few nodes with room would crowd their links.

## What quotas isolate, and what they cost

**Isolation.** `./dev test cluster -k three_poolfuls -rP` starts six nodes of 128 MiB, in memory and on loopback. One tenant fills 40% of
the pool, and another writes three poolfuls under a quota of a quarter. Every Put was stored, and the first tenant lost nothing. The
second ended at 99.0% of its limit with chunks of 4 MiB and 99.6% with chunks of 1 MiB, and what it was charged equalled what the nodes
had given it.

**Cost.** These are three runs of each case at aa2bc19, on a virtual machine of 32 AMD EPYC cores. The three cases ran side by side. The
table has medians, with ranges, and [quotas.jsonl](results/quotas.jsonl) has every run.

```sh
./dev measure quotas meta --objects 2000000 --nodes 600 --lookups 60000 --puts 7500 --seconds 15
./dev measure quotas replay --scale 0.2 --seconds 45 --seed 1    # and seeds 2 and 3
```

| | No quotas | 1,000 quotas, none reached | 1,000 quotas, evicting |
|---|--:|--:|--:|
| Lookup p99, ms | 18.1 (11.0 to 21.6) | 16.1 (13.7 to 16.4) | 15.7 (13.2 to 22.9) |
| A metadata server's memory, bytes for each object | 183 | 201 | 198 |
| p99 wait for a restore, ms | 677 (593 to 763) | 512 (511 to 728) | 489 (486 to 580) |

The aim was that quotas add at most 10% to either p99. No cost shows, but **these runs are too noisy to prove that aim.** The three
metadata benchmarks together nearly filled the machine, and the case without quotas starts measuring sooner, while the others are still
setting up. A profile puts quotas at about a tenth of the work of the thread that makes a server's decisions. So a server that is
already near its limit will feel them.

In the first two rows all 1,000 tenants are busy. In the last, one tenant makes all the traffic and the other 999 are idle. Its quota in
the last column is 80% of the pool, which cost 4 to 7 points of hit rate and so made its restores shorter.
