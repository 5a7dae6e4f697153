# Tokens take turns at a metadata server

**The problem.** One frame of 256 KiB could cost a server [seconds](bugs/small-requests-large-costs.md), in a turn that reckoned 2 µs for an item.

These options lost on reasoning, and were not measured.

- **Mend each dear request, and no more.** That was needed anyway. But 16,000 items of 30 µs each still depose a leader, and the next kind of request would bring the bug back.
- **A smaller limit on frames.** That bounds a turn. But a token's connections may queue 128 MiB, and everybody else would wait behind that or be shed with it.
- **A rate for each token, as on nodes.** One token may serve a whole fleet, so any rate is too low for that or too high for a small server.
- **Charge measured time.** The lanes decide many tokens' items together, and a token would pay for a thread that was preempted.

**Chosen.** Each urgency's queue goes round its tokens by bytes, and a narrow token's frame is cut into portions as it is taken. Cutting it on arrival
would have multiplied the frames, by whose number a queue is judged to be overloaded. A pool with only its own token has the queues that it had.

Equal bytes are not equal time. A token that picks the dearest requests gets more of the server, but each other token still has a turn after each of its portions.
