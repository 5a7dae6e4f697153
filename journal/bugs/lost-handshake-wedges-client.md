# A handshake that was never answered kept a client from a node for 30 s

**Found by** a tester of the clients. For 0.2 s, connections were reset so that only the nodes heard of it. A client with overlapping restores then had all of them time out for 30 s.

**Cause.** Its greeting had been acknowledged, so it had nothing to send again. A node's only dial was given up only while nobody waited for it, and each read that gave up lined up behind it again.

**Fix.** A dial for payload that hears nothing for 1.5 s and eight round trips is made once more. The second gets the 5 s after which a node hangs up anyway.
A node that has lately left a dial unanswered gets only that second kind, since it may be swamped.

**Test.** `tests/bugs/lost_handshake_wedges_client.py`. **Cost.** A node that takes over 1.5 s to greet a crowd is dialled twice by each.
