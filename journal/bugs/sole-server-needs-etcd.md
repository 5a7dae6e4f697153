# A pool with one metadata server stops when etcd loses its quorum (open)

**How it shows.** With two of etcd's three members killed, every read fails and Puts are refused, until the quorum is back. Nothing is lost.
[operations.md](../../docs/operations.md) says that the pool serves as before, and with three metadata servers it does.

**Found by** a tester of the core and the operator's tools.

**Cause.** Each round of a sole server waits for an ordinary read of etcd ([etcd-reads.md](../etcd-reads.md)), and such a read needs a quorum.

**Why the read cannot be left out.** Take a sole server S, which reaches one member of etcd, the nodes and some client.

1. In one execution, the other two members are dead. To keep the promise, S must answer the client, for as long as that lasts.
2. In another, those two are only cut off from S and from the first member. Beyond the cut, S is taken for dead: an operator says `retire --dead`, or a supervisor starts
   a server under its name. The successor swaps itself in, and confirms a Clear, which needs nothing but etcd. S must not answer now, or it would break promise 9,
   and hand out what was cleared.

S gets the same messages in both, if the cut also keeps the successor from the nodes and that client. So whatever it does breaks one of the two promises, and we keep
the one whose breach is a wrong answer. The remedies that come to mind all fall to this:

| Remedy | In the second execution |
|---|---|
| End the round when the read fails | The read fails there too. |
| Ask one member for its own copy (a serializable read) | That member has the old record. |
| Go on only if a member says that it has no leader | It says that there too. |
| Go on for a while | The first execution may last longer, and a frozen machine's clock stands still. |
| Let the nodes vouch for S | They have heard of no successor. It would have to wait for every node before it served, so one dead node would keep the pool down. |

**What would change this.** `--dead` is already documented as a promise that the process will never run again, and three servers that are all wrongly declared dead go on
too. If a false `--dead`, and a namesake of a server that still runs, were allowed to cost wrong answers here as well, the first remedy would do. That would give up a
protection which a sole server has today, for the sake of availability.

**Test.** `tests/bugs/sole_server_needs_etcd.py`, which is expected to fail. With `control` the pool has three servers.
