# After one stall, the pool kept a slow etcd from answering

**Found by** a tester of the operator's tools, while repeating [an unexplained failure](unexplained-losses.md).

**How it showed.** etcd was held to 1.4 times the processor time that it used, and stalled once for 3 s. No Remove succeeded 45 s later. On starved cores, starting pools never became ready.

**Cause.** A call to etcd is repeated on a new connection every 80 ms, so that it gets through as soon as an election ends, and is given up after a second. A slow etcd therefore got twelve times the work of a quick one.

**Fix.** That pause doubles with each call that runs out of time, up to 640 ms, and halves with each answer. A call that did not reach every member begins the next with those.

**Cost.** After etcd has been silent for seconds, a call may notice its return up to 0.6 s later. The first second is as before.

**Test.** `Gateway.AnEtcdThatIsTooSlowIsAskedLessOftenAndEachMemberInTurn`.
