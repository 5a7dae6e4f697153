# The calendar goes by a vote, and holds what it doubts

[max-age.md](max-age.md) chose a calendar that only the metadata servers keep, in memory. That left four holes.

- A server that led before it had heard a peer [trusted its own clock](bugs/one-clock-sets-calendar.md), and the others followed it.
- After a restart of all, slow clocks served old objects and fast ones freed young ones.
- A calendar that had run ahead went back then.
- A suspended machine's server was behind until it heard a peer.

## The options

Only the last was built.

| Option | Verdict |
|---|---|
| Store a floor in etcd, and no more | It cannot tell a fast clock from a long outage, and a slow clock loses the whole outage. |
| Lead only after hearing a peer | A pool with one server, or with two dead, would never start. |
| Let the nodes' median decide | Many nodes with one bad time server would free everything. |
| Hide all under an age after any jump | A pool on one machine would never cache again. |
| **Each machine votes, etcd keeps a floor and a lead, and a disagreement is a doubt** | No object is adopted before its node has been heard, so a second clock is always there when one is needed. |

Freeing is final and hiding is not. So the calendar keeps to the earlier of two dates, and an object must be young enough by the later to be shown.
Only objects from before the doubt are held, since later ones were dated by the calendar that ages them.

The kernel counts its own suspensions, in `CLOCK_BOOTTIME`. A hypervisor's pause shows only as a jump of the wall clock, which is also what a wrong clock looks like.
So after a jump, what may be too old waits until other clocks agree, or for 1.75 s. By then every clock in the vote has been heard since.

## Costs

- After a wrong jump of a leader's clock, its Puts under an age wait for 1.75 s, and so do lookups of what may be too old.
- An object in doubt is unavailable, and Puts of its key are refused, until the clocks agree or the calendar has expired it.
- A pool with a greatest age makes a swap every 30 s. Every other swap carries the floor for nothing.
- A heartbeat has 10 more bytes, and a server reads four clocks in each turn.
- If most clocks are behind the floor, Puts under an age are refused for up to 30 s after the restart, since their dates cannot be told from older ones.

## What no rule can do

- Most clocks are slow by less than the outage, or all servers' and most nodes' are fast. The pool sees just what it would see after a shorter or a longer outage.
- A hypervisor pauses every server, and none of their clocks counts it. One that is paused alone is replaced within a second, and hears of the time from any peer.

The doubt is not stored. If all servers restart twice while most clocks are behind the floor, the second start forgets it.

Testers then found three ways in which a minority of clocks still decided: [wrong-lead-is-stored](bugs/wrong-lead-is-stored.md) and [first-machine-sets-calendar](bugs/first-machine-sets-calendar.md).
