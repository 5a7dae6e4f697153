# Names and rooms

The glossary had grown to 55 entries. Many were vivid words for things that the field already has a name for, so a reader who knew
the idea still had to look it up. And `src/node` and `src/meta/leader` each had over 40 files on one level, in which nothing told a
node's logic from its sockets and files.

Both were changed in one commit that changes no behaviour. Field numbers, stored formats and the fields of `kvtarn status` stayed.
The journal was reworded too, so older commits and results that it cites use the names on the left.

| Was | Is | Was | Is |
|---|---|---|---|
| attachment | session | steward | planner |
| ghost | tombstone | keeper | record store |
| horizon | cutoff | roster | membership |
| joiner | learner | porter | I/O thread |
| twin | counterpart | questions | pending requests |
| tenure | leadership | inquiries | verdict poller |
| commons | shared state | intake | reservation queue |

Some were considered and kept.

- A node still *attaches* to a shard, since `unattached_shards` is a field that scripts read.
- *Tenure* could not become Raft's *term*, which is already the length of a lease or a claim.
- A shard has *copies* and an object has *replicas*. The field says "replica" for both, and one word for two things would be worse.
- *Verdict*, *ticket* and *withdrawn* have no common name that is as exact.

The files of `meta/leader` are grouped by what they decide. That is not the order in which they depend on each other, which
`leader.h` gives. In `node`, the lint checks that nothing outside `shell/` includes the shell or `net/`.
