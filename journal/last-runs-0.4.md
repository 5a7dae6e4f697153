# The last runs for release 0.4.0

*What this entry calls 0.4.0 is work that was [never released](set-aside.md). The release is 9484a8c.*

Each names its commit. From b1351f4 on, only documents, benchmarks and tests changed.

| Run | Commit | Result |
|---|---|---|
| [The check of the promises](promises-at-0-4.md#repeat-it): twelve pools, on fresh seeds | b1351f4 | 419,700 calls under 481 faults, and no violation |
| The cluster suite under AddressSanitizer and UBSan | b1351f4 | 557 passed, 6 skipped, and no report. That build had first to be mended. |
| 60,000 fresh seeds | 4dd7794, with be85e9a | [One bug](bugs/failure-at-the-deadline.md), which is fixed |
| 200,000 fresh seeds | 4a35180 | **Two failed, and are open:** see below |
| Thirteen fuzzers for ten minutes, with about six of CPU each | 4a35180 | [One bug](bugs/token-that-is-a-comment.md). That fuzzer then passed ten minutes at b1351f4. |
| `./dev test install` | 79adbe2 | Five of six passed. The benchmarks did not compile on Debian 13, which is mended. |
| The engines' suite, on both versions of vLLM | Parts at 7310f90, 6e9b743 and df9fac8 | No wrong token. Eight ranks once fetched 1.16 prompts, where 1.1 are allowed, and we do not know why. |

## The two seeds

Neither is in `failed-seeds`, since that list has no state for an open bug.

- **9200178613:** a Put of two copies, to nodes whose rate is capped, never ended within its second. Each copy took 0.53 s, and the second was offered only after the first.
  A client offers half a second of its link ahead, and takes the capped node's pace for its link's. Nothing was lost.
- **9200055680** does not always replay. Its runs part at the instant at which a node is stopped, and each passes every other check. We suspect that the node's teardown draws random numbers in a hash table's order.

## Freed memory in the simulator

The replication fuzzer later had the simulator read a drive's buffer after freeing it. A loan ends when its reader closes the flow (R4), though the bytes may still be on their way, and a real kernel keeps the pages.
The simulator now keeps them too, and spoils them, so that a loan which ends too soon still shows. Nobody else has reviewed that change.

## As a new user

In a bare Debian 12, with a fresh clone of 4605e3b:

- `./dev demo` passed.
- The wheel, and `pip install git+file://...`, each ran the README's example and 0.3.0's, outside the checkout. The second was run after `./dev` had installed the libraries.

`./dev test` ran there at 5fa96bf, beside other work, and passed 367 of 376. It found [relays without memory](bugs/relays-without-memory.md), [a failover behind an election](bugs/failover-behind-an-election.md),
[a small node that listed too few objects](bugs/overhead-at-its-limit.md), the fuzzer's bug above, errors of types, and a test that did not expect namespaces' names in the metrics.
The other three were a mutant that survived, and two tests that probably lacked CPU.

A pool of 7bf192d, with six nodes, a token and a quota, was filled until it evicted, and then had Removes and a Clear. We upgraded it to 7310f90 by the documented steps, in 13 s.
All 673 objects (1.6 GB) read back right, and nothing that was gone returned.

## Capped flows

With each flow capped at 5 Gbit/s, a restore had [fallen from 126 to 55](release-0-4-figures.md). We guessed that the sender's window no longer covers a range's time on one connection. That was wrong.
With that allowance taken once, twice and three times (3383add), three runs in turn gave 54 to 60, 55 to 64, and 57 to 60 Gbit/s.
