# `kvtarn depart --within 9m` gave up after a second

**Found by** a check against outside sources. If the metadata servers were silent for 3 s, or etcd for 15 s, as a stop hook began, the machine left undrained.

**Cause.** One survey, one question to the node and one order, with no retry. `depart` also ended after a minute without progress, whatever `--within` said.

**Fix.** With `--within`, `depart` and `drain` repeat those steps while the pool or the node is out of reach, and say what stood in the way if time runs out. A wrong name or token still fails at once.

**Test.** `test_a_departure_outwaits_a_silence_at_its_start`.

**Cost.** A machine that powers off after every metadata server has stopped waits its nine minutes, even if the pool was closed. It cannot tell that from a break in its network.
