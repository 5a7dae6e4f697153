# When etcd's reads cannot be trusted

**Problem.** A leader with no backup proved in each round that it still led by reading etcd (R9). But an ordinary read of etcd 3.4
can be stale after a member has paused ([bugs/early.md](bugs/early.md#replication-and-etcd)). A server notices a value that is older than its
own. It cannot notice one that is old and *equal* to its own, which is just what a paused and replaced leader would get.

## Options

The figures are from `kvtarn bench meta --meta 1 --nodes 8 --objects 10000 --lookups 10000 --puts 500 --seconds 2`, once each, on a
quiet 32-core EPYC VM whose disk flushes quickly. For the second row a temporary switch ignored the sole mark.

| Option | Lookup p50 / p99, ms | |
|---|---|---|
| Require an etcd with the fix | | Debian 12's has none. |
| Every round goes through etcd's log | 4.5 / 8.4 | Three disks flush for every round, hundreds of times a second, for as long as a one-server pool is used. |
| Go through the log once a second, and trust ordinary reads between | | Leadership would rest on a clock, and a frozen machine's stands still. |
| Trust an ordinary read if it lists no other server | | Unsafe: the stale value is the one from before the newcomer enrolled. |
| **Through the log, unless etcd marks the server as sole** | 2.6 / 5.3 for a sole server | A newcomer must respect the mark, so no swap can replace a sole server, and there is nothing to prove. |

The last is b6ddf17. A larger pool pays for the log only while a shard is down to one copy. The price of the mark: if a pool's only
server dies and its successor has another name *and* another address, the operator must say `kvtarn retire --dead`, as for any
other set that might still be serving. A sole server still makes the ordinary read, so that it stops if that was said wrongly.

**What goes through the log.** etcd serves a transaction that only reads like any other read. One that *could* write is logged,
even if its comparison fails. So a read is a swap that expects an impossible value. Writing back the same value, which was the first
remedy, would leave a 2 KB revision for every round. A test with a real etcd counts both its log's entries and its revisions.

## Every other read

| Read | If it is stale |
|---|---|
| The poll for changes | A change is learned late. Swaps compare the whole value, so none is made on an old one. A value that is older than the server's own is checked through the log before R12 is invoked. |
| The same poll, when it happened to end a round | It no longer can. |
| Looking for a challenge | The server may be thought dead. Its shards are still taken only if they are fenced. |
| `kvtarn recover` | It could have reported that there is no pool. It now reads through the log. |
| Waiting for etcd at the start, and the launcher's test for a quorum | The value is not used. Changes of membership go through the log. |
| Salvaging a lone disk | The member has just been started alone, and has no peer to be behind. |

## Tests

The simulator's etcd now answers some ordinary reads from the past. With the old behaviour switched on, one of 6,000 random seeds
fails, so a scenario pins it down; another does the same for the mark. The Spin model's read stands for one through the log.
