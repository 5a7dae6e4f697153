# The pool was called healthy before a leader had heard a node that was back

**How it showed.** Both holders of an object were lost, and the object was dropped. One had only been paused. Its first heartbeat reached two metadata servers and not the shard's leader,
and at that moment `status` was healthy, although the object, which was about to be listed again, had one copy (promise 13).

**Found by** the simulator, with `--operated`, on seed 46625009734732.

**Cause.** A node that was given up while it was paused still believes itself attached. That some servers hear it and others do not was noticed only while the pool had fragments of split objects.

**Fix.** It is also noticed whenever a server that leads a shard lists the node as down. Until the leader has heard it, `status` names the node, and the gate lets no node go, not even that one.

**Test.** `APoolIsNotHealthyWhileALeaderHasYetToHearANodeThatBringsALostObjectBack`.

**Cost.** None.
