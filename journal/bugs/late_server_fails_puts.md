# Puts ended as "unknown" for as long as their metadata server was late

**Found by** [the operators' check](../operators-check.md).

**How it showed.** With answers 0.7 s late, a third of a batch was "unknown" after 3.1 s, in about every other try.

**Cause.** It had been put down to lapsing claims, but none lapsed. A leader gave the nodes a second to confirm a publish, counted from before its own round. That round and a node's round trip together took just over a second.

**Fix.** It waits two seconds, if the writer asks again and the nodes can be reached.

**Cost.** A Put whose node falls silent at that moment is "unknown" a second later.

**Tests.** `LeaderTest.AWriterThatStillAsksGetsTimeForALateNode`, and `tests/bugs/late_server_fails_puts.py`.
