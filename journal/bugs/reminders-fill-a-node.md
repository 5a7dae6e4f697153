# With 8,000 readers waiting, a node did little but remind them

On the new data path `line_quadratic` gave 82 to 86% of the node's cap, and 56% once on a busy machine, although its readers had been spread over four processes. dc91797 gave 100%, to readers that asked for no reminders.

A profile showed two causes. Four reminders a second for each reader are 32,000 system calls, which took two thirds of a thread. And the thread that wrote some then polled, which made more, so it could stay in one turn for ever.
That thread could be the node's actor, which sends its heartbeats.

| On a busy machine | Share of the cap |
|---|---|
| Reviews spread over their period, on the wrong guess that a burst held up the readers | 60, 74, 74, 71, 76, 17% |
| That, and at most two rounds of writes in a turn | 50, 24, 53% |
| The bound on rounds alone | 68, 75, 70% |
| **The bound, and a respite;** with one process of readers again | 97, 99, 97% |

The *respite* is a quarter of a second for each thousand busy connections, up to three. A reminder says how long it is, so readers do not take the pause for a stall. They notice that such a node has died up to 0.75 s later.

Two places at first did not allow for it. `Dialled::NoteCancel` could retire a sound connection, which cost a dial. And a repair from such a node had only 0.75 s to spare before its reservation counted as stalled.
Both now count silence from the respite's end (`PeersTest.ACancelKeepsASilentConnectionOnlyUntilItsRespiteHasEnded`, `CopierTest.ASourcesRespiteIsNoPartOfAStall`).
