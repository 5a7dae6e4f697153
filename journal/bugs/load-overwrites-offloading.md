# Beside vLLM 0.32's offloading, one prompt's state was saved under another's keys

**Found by** a tester of the connectors. With no fault, 6 of 6 answers were wrong, and then also on a server that had no offloading.

**Cause.** Offloading lets vLLM free blocks that it has yet to copy out, and finishes the copy when it hears that they were given out again. In 0.32 it does not hear of
blocks that go to another connector's load. Ours overwrote them, offloading kept that under the finished request's hashes, and we saved it at the next hit.

**Fix.** The connector tells offloading of those blocks, in the set in which it notes its own loads (`note_overwritten`). That set also ends its stale numbers of window blocks.
Refusing the pair would have been as safe, but the guide accepts it, and the chart's example runs 0.32.

Such a server had the namespace of one without offloading, so nothing shows which objects are wrong. Every namespace of 0.32 therefore has a new fact.

**The other partners,** by their sources:

| Partner | Why a load cannot meet its copy |
|---|---|
| Offloading on 0.36 | It notes every block that a step may write. Its wait is on the compute stream, before the mark that our loads wait for. The test runs there too. |
| NIXL on 0.36 | vLLM holds the blocks until they are read or their lease ends, and what comes through NIXL is never saved. |
| Any, beside LMCache's guard | The guard gives no seal. |

**Test.** `tests/engines/test_vllm_offloading.py` holds offloading's copies until they are awaited.

**Cost.** Servers of 0.32 start cold. A step that begins such a load waits for offloading's copy, as one that computes in those blocks does. The connector uses one private field of 0.32.
