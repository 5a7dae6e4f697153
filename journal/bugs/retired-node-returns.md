# A retired node came back in a roll, and made it evict a full pool

**How it showed.** A tester of the operator's tools drained a node, stopped it, retired it with `--dead`, and restarted the metadata servers and a rack within 13.5 s.
A full pool lost 17% of its objects, and `status` called the node absent again.

**The cause.** A retirement was a flag in each server's memory, and it stopped them from telling each other that the node [was drained](drained-ends-wait.md).
A new server found the node's empty sessions, and took it for an absent holder in another rack. That ends the wait for a restart.

**The fix.** Servers tell each other of retired nodes too. Such news binds only a server that has never heard the node, and the node's next heartbeat ends it.

**The tests.** `tests/bugs/retired_node_returns.py`, and `Fleet.ARetirementOutlivesEveryServerThatWasToldOfIt`.

**The cost.** One more field in that advice, which is sent for an hour after a retired node was last heard.
