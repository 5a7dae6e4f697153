# The last checks of 0.6.0

They ran on one busy machine with 32 cores and no AVX-512. [The promises](promises-at-0-6.md) and [the last changes](check-of-the-last-changes.md) were checked by others than their authors. None of these found a wrong answer.

## The engines' suite

It had not run whole since hits began to end with a block. This run had the client of e8649735. The adapters have not changed since. SGLang 1.0.1 was left out.

| | Passed | Failed | Skipped, or expected to fail |
|---|--:|--:|--:|
| vLLM 0.32, SGLang 1.0.2 and LMCache | 589 | 12 | 18 |
| vLLM 0.36 | 320 | 6 | 13 |

| Failures | Cause | Now |
|--:|---|---|
| 10 | Latent attention has blocks of 16 tokens on a CPU, and the tests expected no tail after 128. The hits were longer than expected. | They ask the server for its block size, and pass. The two on eight ranks were run again on 0.32 only. |
| 2 | vLLM refuses an FP8 cache without AVX-512. | Skipped on such a processor |
| 2 | GPTQ and AWQ gave no verdict. On 0.32, vLLM's build has no kernel for them on this processor. The log of 0.36 was not read. | Still fail here |
| 2 | SmolLM2 could not be downloaded, and distilgpt2, which stood in, takes only 1,024 tokens. | Not run with SmolLM2 |
| 1 | A refusal rightly asked for blocks of 256 tokens, where the test expects the 384 of another processor. | Still fails here |
| 1 | A recurrent model's fourth token differed between a hit in vLLM's own cache and a fresh computation, at a near tie in bfloat16. With no connector, both answers were the same to the last digit as with it. | Still fails here |

## ThreadSanitizer

The cluster suite ran at 61d42b16, and was stopped during its last test. About 634 tests passed, and seven failed.

- There was one report of a race. `test_a_restore_of_runs_outlasts_the_token_that_signed_its_passes` reads a buffer while its restore is filling it, so the race is the test's own.
- The storm's test failed for [the reason that it did without the sanitizer](steadily-popular-prompts.md#in-a-pool-of-four-nodes).
- Three tests of `kvtarn bench meta`, one of fan-out and one of hostile flows failed. Each needs a rate or a moment that so slow a build may not reach. That cause is inferred, and they pass without the sanitizer.

## A full disk

In one run of the whole suite, four tests failed at the second in which other work had filled the machine's disk. One fault pool then reported a Put that no leader had logged, at that same second.

## Stored formats

What the five earlier commits stored opens whole, stopped or killed, and so does what e8649735 stored. The example in 0.5.0's README prints what it did.

## Nodes that are wrongly given up

[The first runs on 1,820 nodes](twenty-six-racks.md) counted two objects as lost, when a rack died while sound nodes had been given up.
A scenario now gives up four sound nodes beside a dead rack for over two minutes. Objects miss meanwhile. Once the nodes are heard, all 60 are read, repaired, and outlive a second rack.
So that is a miss and not a loss, and no code was changed. The two objects of that run were not looked for afterwards.

## The GPU

None could be had, so `verify_on_gpu` stays off.
