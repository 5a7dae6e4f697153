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
