# How far the gate believes a client

**The problem.** Any token could hold the restart gate at no for good, by reporting a sound node as out of reach (`tests/bugs/false_report_holds_gate.py`). A roll is how a token is revoked.

**The first plan** was that a report only picks an examiner, the node on the reporter's machine, and does not count if that trial passes. Two existing tests are counterexamples.
In the fault suite's `cut_off`, the clients' machines have no node. In `stale_reports_blind_gate`, a firewall cuts off one group of processes, and the node beside them is not in it.
In both, the trial would pass, the gate would say yes, and saved objects would miss.

No rule can do both jobs. A liar can send exactly what a client that is cut off sends, with the same token from the same machine. So whoever is protected on its word can hold the gate on its word,
and the only choices are who that is, and for how long.

| Option | Verdict |
|---|---|
| Believe only a failed trial | Fails those two tests. |
| Believe every client whose machine has no node | Any tenant with one such machine holds the gate for good. |
| A server forgets a node's reports after a while | The liar names another node. If it forgets all reports, a liar blinds the gate to honest ones. |
| While a node is reported, give all its routine trials to that examiner | The clients of one cut-off rack would make every other node count as stuck. |
| **A failed trial counts for good, a writer's word for a minute of each asker's wait, and a reader's word not at all** | Shipped. |

The minute belongs to the asker, so no report can renew it. It is what a stop hook waited before, and a roll takes at most a minute more for each rack.
A trial for a report is a read of 64 KiB. For each metadata server, a node makes at most two a second, and undergoes as many.

**The cost.** A client whose cut no node shares misses while another node restarts: at once if it may only read, and otherwise after the minute. A script that asks again and again without `--wait`
can still be held by a writer. A machine with several nodes has no examiner, and nor has a client on loopback.

**Tests.** `false_report_holds_gate`, `writer_holds_gate` and `report_picks_examiner` in `tests/bugs`, and `tests/unit/meta/reachability_test.cc`.
