# A restore has one implementation, and two sources of bytes

*This shipped in 0.5.0. In 0.6.0, [near copies](near-copies-in-the-client.md) replaced its second source.*

A restore through [shared buffers](shared-buffers.md) was a state machine of its own, on a thread of its own. [Eight bugs](bugs/shared_restores_break_promises.md) were each a promise that it had not copied from the plain one.
The options were judged by reading.

| Option | Verdict |
|---|---|
| Mend each symptom | Leases, waiting, limits and closing would each exist twice, and drift apart again. |
| Put the buffers behind the `Mover` | That moves ranges of replicas. Ranks choose different replicas and cut different ranges, so they would share little, and each would verify every byte again. |
| The rank that first wants an object fetches it, and the keeper only lists slots | Shedding would be right by itself. But every rank would write the memory, and each would have to watch every other for a pause. |
| `RestoreCall` gives each chunk that it has found to one of two sources | Chosen. The keeper, its slots and their model stay as they were. |

`SlotReads` is that second source. It runs on the client's thread, so a deadline or a cancel stops its copies at once, and waits for no other thread. It copies 1 MiB in a turn at most.
The price is that copies now share that thread with the client's other logic and its callbacks.

## Shedding

A want carries the restore's job: its id, its age, what it still lacks, and whether it has begun. So links see one job, however many fetches it takes.

We considered having ranks read directly after any refusal, so that each got the pool's own verdict. But a rank that seldom reads has not measured its link, and would admit itself.
An overloaded link would then carry each prompt eight times. So a refusal still stops the calls that are like the one that was refused. A prefix that was already in the buffers does not count as a beginning, for the same reason.

## What we got wrong

Calls first took turns to copy after each MiB. On busy cores, 14 restores of one 4 MiB chunk then all advanced together, and 4 ended in time. They now take turns by whole chunks.
The keeper also takes no huge page while any slot is pinned. With both changes all ended in time, in six runs of six. We did not try them apart, and the cores were less busy by then.

## What it cost

Three ranks on four cores of a busy machine restored new prompts over loopback, through 256 MiB of buffers. The builds took turns, for three runs of four prompts each. The pool sent each prompt 1.000 times in all of them.

| Milliseconds until every rank had it | Before | After |
|---|--:|--:|
| 48 chunks of 4 MiB | 42 to 73 | 45 to 82 |
| 2,000 chunks of 64 KiB | 75 to 113 | 59 to 95 |
