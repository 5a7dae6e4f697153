# A node with no metadata server stayed ready

Twenty seconds after the only metadata server had died, a node's `/readyz` said 200. The outside review of 3cd7f4d found it.

**Cause.** It looked only at whether the node's sessions were open, and a session stays open however long its leader is silent.

**Fix.** The node is ready only if every shard's leader has spoken in the last 3 s. It already pings a server that is silent, so
no message is added.

**Test.** `tests/bugs/readyz_stale.py`.

**Cost.** While a shard has no leader that answers, no node is ready. Clients do not go by that.
