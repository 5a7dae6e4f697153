# The pool's own payload got sound nodes given up

160 readers behind 1 Mbit/s had a sound node given up, and one rack's loss then lost objects. At 5 Mbit/s a repair alone made nodes absent, and most of its copies failed (`repair_chokes_itself`). A tester of repair and recovery found both in 9484a8c.

**Cause.** A range that waited in the switch's queue lapsed, and let another in. TCP kept that queue full, and heartbeats waited behind it. Reminders, dials and trials were repeated at a fixed pace on top.

**Fix.** A range lapses only once a later ping has been answered. Connections, reminders, dials and trials slow down behind a long queue. See [the design](../recovery-on-slow-links.md).

**Test.** `tests/bugs/readers_get_node_given_up.py`, `repair_chokes_itself.py`, and `Window.ManyReadersDoNotFillTheQueueOfASlowLink`.

**Cost.** A sender passes a stalled peer one round trip later. Readers may take 0.75 s longer to leave a swamped node that dies. After a long cut, a caller may take 1 s to reach a node again, where it took 0.25 s. A swamped node may take 24 s to be called stuck, where it took 17. Other traffic that keeps a queue of over 100 ms gets most of that link. Speed was not measured.
