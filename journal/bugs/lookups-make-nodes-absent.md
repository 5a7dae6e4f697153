# An overloaded metadata server shed heartbeats, and called sound nodes absent

**Found by** a review of the design, and shown by a tester of the system's limits.

**How it showed.** Six nodes had near copies, and 800 clients looked up more than the servers could answer. The servers read a quarter of the heartbeats, and called nodes absent 65 to 90 times in 15 s.
Reads said "unavailable", and Puts replaced intact objects.

**Cause.** A server ranks a frame by its first field, and protobuf writes the lowest first. A node put the probes of its near copies in its heartbeat's frame, which then passed for a client's lookups and was dropped whole.
A request for the map did the same. A complaint made the frame count as a client's work, whose wait does not excuse a node's silence.

**Fix.** A node's frame states its rank. `net/urgency.cc` writes the node's name and heartbeat first, whatever else the batch holds, and checks that. Probes and requests for the map follow in a frame of their own,
which is shed like any caller's. The protocol is unchanged. Clients' frames are ranked as before, since their protocol is frozen.

To rank all of a node's frames as heartbeats lost: its probes would have delayed its evictions, and then every Put.

**Cost.** One more frame for a heartbeat that has probes.

**Test.** The choice of frames for a turn left the socket loop for `net/turn.cc`, so that the simulator runs it with the real inbox. The scenario is `Overload.NoNodeIsAbsentThoughItsProbesAreShed`. Seeds do not draw overload yet.
