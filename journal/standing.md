# One standing for a node

**The problem.** Seven places in the leader decided whether a replica could be relied on, each from the node's flags. They disagreed about a node that sends heartbeats
and no payload. Five bugs came of that, and two lost data.

**The design.** `StandingOf` takes a node's `Health` and a replica's `Holding`, and answers every question. `Health` is a private base of `Node`, so the compiler keeps any other rule out.
Whether a node is heard, and the operator's orders, stay visible, since messages and sessions need them. `tests/unit/meta/standing_test.cc` is the table.

The gate runs in another process. It gets `away` from the leaders, and takes failing trials from each node's own fresh answer, which is stricter.

## When a Put may replace a stuck node's object

| Option | Verdict |
|---|---|
| Once the node is stuck | No. A node that only cannot receive serves every read, so its key would have two winners. |
| On clients' reports | No. One client that is cut off would destroy what all others read. |
| Hide it from lookups too | No. A reader behind the same switch can still get it, and a wrong verdict would become a miss. |
| Once it is stuck, and its failed trials did not get as far as the write | Built first, and wrong: [trials say nothing of clients](bugs/readable-object-replaced.md). |
| **That, for a grace period, and if it has failed the very writer too** | Built. The write's request is a small packet, so the node learns how far a trial got by itself. |

If half of the nodes fail, the examiners may be at fault, as when two racks lose each other. Each side's writers would then destroy what the other side reads,
so no key is freed. Nothing is repaired in that state: under heavy loss the whole pool would be copied onto the few that happen to pass.

## Whom a node must satisfy

These were weighed, and only the last was built.

| Option | Why it lost |
|---|---|
| Two passes in a row | Three nodes behind one switch can give those. |
| A score, up for a failure and down for a pass | Lost packets can fail over half of a sound node's trials. |
| A ring of examiners, so that every group has one outside it | Each server numbers the nodes in its own way. |
| **Eight seats, of which most must fail three times running** | A cut fails the same seats each time, and loss does not. |

At first one pass still freed a node that was stuck by six failures in a row. In 3 of 125 simulated runs a group then freed each other in turn for over 40 s,
since a neighbour that is busy with hopeless trials is late, and lateness slows the trials. So it takes three passes in a round.

## What is left

- Until a node has failed a trial, one pass satisfies the gate. So for the first seconds of a fault, a pair can get a yes if each happens to examine the other.
- After 12 s of a split, a writer on the larger side can replace an object that the smaller side's clients read. A node would have to know that its payload arrives, and readers acknowledge only what was lent.
- Seed 5007097 fails `named`, since a stuck node is named only after 41 s. It passed three routine trials in a row with its neighbours behind the same switch. One was in doubt by the third, which moved the seats back to the other.
  Seats that keep their examiners when others drop out would mend that, and were not tried.
- If most nodes lie behind the bad switch, the others are the ones that are called stuck.
- At 20% loss, sound nodes are called stuck. An examiner now waits as long as bytes come, but that did not help: `tests/bugs/lossy_links_called_stuck.py` still names three of seven. At 10%, on one link or on all, it names none.
