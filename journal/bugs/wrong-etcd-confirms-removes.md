# A server with a wrong `--etcd` confirmed Removes that removed nothing

**How it showed.** One of three metadata servers restarted on an empty etcd. A third of all `kvtarn remove` then succeeded and removed nothing, and so did `clear`.
`status` listed the stranger as up.

**Found by** a tester of the operator's tools.

**Cause.** It made a new pool. New clients, nodes and commands took whichever pool answered first, and no command named a pool in its requests.

**Fix.** The real pool's servers go on sending heartbeats to that address, so the stranger knows that it has a *rival*, and says so in its map.
A caller without a pool takes such a map only if it lists all of the caller's addresses (`IsMeantBy`). That also holds for a server's first 1.5 s,
unless it has heard one of its nodes. With a rival and no nodes, it gives new clients no map. Commands name the pool in their requests, and a survey
counts only one pool's answers.

Two options lost. A client could wait for all its addresses to answer, but one silent server would then delay every new client, and one name for
several servers would stay unprotected. The stranger could exit, but a sound pool that reuses a dead server's address would then lose its server.

**Cost.** A caller that knows a pool by other addresses than its map has waits up to 1.5 s after the pool is made.
A stranger that no real server has reached for 5 s has no rival, which is [a bug of its own](unreached-stranger.md). A node that is given only the stranger's address joins it.

**Test.** `tests/bugs/wrong_etcd_confirms_removes.py`.

## What a tester of this fix found

| Script | How it showed | Outcome |
|---|---|---|
| `old_etcd_splits_pool` | The wrong etcd had the pool's former record, with the same addresses. New nodes joined the stranger, which then confirmed Removes. | A pool with a rival must also have nodes. |
| `neighbour_shuts_pool` | A sound pool at a dead neighbour's address shut out callers who knew it by a name. The fix had caused that. | An address at which the pool answers counts as its own. A caller with a stale one waits 2 s, in which no other pool may answer. |
| `one_name_wrong_etcd` | The stranger is first under a shared name. Callers refuse it, and never try the others. | [A name counts as its addresses.](one-name-leads-to-neighbour.md) |
| `original_dir_clears_copy` | While a copy of a stopped pool's folder runs, commands with the original act on it. | [They are refused.](original-dir-clears-copy.md) |
