# Detours swamped a large pool whose network was overloaded

**How it showed.** On 1,808 nodes behind slow, lossy links, the metadata servers ran out of descriptors and gave up sound nodes. When a rack was also lost, objects became misses: [four](../sixteen-racks.md#the-main-job) in the first run, and
[two](../sixteen-racks-again.md) when it was repeated with 0.5.0.

**Causes.** Callers took a lost packet for a partition, tried a detour, and never closed it. Each of 3,600 callers can have six, at three descriptors each. And each server judged a node by its own connection alone, which can stall for 13.5 s.

**Fix.**

- Detours are seated like a narrow token's connections, so they give way to a server's own callers. Each counts as four descriptors, which it needs while it dials. It makes one attempt, where it raced eight.
- A server closes a detour that has been idle for 10 s.
- A server tells the others which nodes it misses, and they answer if they hear them. Such a node is not given up, for ten minutes at most. After the usual 13.5 s its replicas are made again where there is room, and stay listed.
  In a full pool its objects therefore have nothing to spare for that long, as for a node that restarts.

**Options that were not built.**

- *A caller that waits longer after false alarms* would try fewer detours. But a pause of the servers would teach it the same, and a real partition soon after would then make nodes absent.
- *Offering no detour to a server that is late* would strand the callers of one that is both late and cut off from them.
- *A longer grace period* delays the repair of every real death.

Callers still take some 45,000 detours in such a run. Our wrong guess was that descriptors were the whole cause: the first nodes were given up before they ran out.

**Tests.** `test_detour.py`, whose two new tests fail on 0.5.0, and the scenarios `UnheardNode`.
