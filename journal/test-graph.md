# The tests as one graph

`./dev test` took 42 to 52 minutes on 32 cores, since its suites ran one after another. One run's seconds: bugs 1,439, cluster 403, fuzz 256, faults 203,
upgrade 156, mutants 129, spec 98, python 76, deploy 66, sim 39, unit 37, monitoring 24. The bugs' cases ran four at a time, because one "may keep eight cores busy".

Measured one by one, most cases use 0.2 to 0.8 of a core. That was on six saturated cores, seven cases at a time, which stretches wall times and so understates
the cores. Every case and every cluster test passed even so.

## Sharing out the cores

| Option | Verdict |
|---|---|
| Two cores for each test | Not built. The servers size their threads by the cores that they see, and start all of them only at eight. No test would have run that shape. |
| Blocks of eight cores, shared in parts or taken whole | Not built. CTest spreads small tests over all blocks, and keeps none free for a test that needs a whole one. |
| One shared set of cores, and blocks of four for the tests that depend on speed | Chosen. The number of blocks is the one at which both parts end together, by the weights. |

A test that shares reserves a quarter of a core and 1.5 times its mean. Those two numbers are a first choice, and no others were tried. Builds, lint, the models, the simulator and
the fuzzers only compute, so they run in Linux's idle class, in the time that is reserved and not used.

`quota_stock` is the floor: it lasts 380 to 790 s, at the pace that its quota sets.

## What went wrong on the way

- **A paused client died of SIGHUP,** and failed the pool `ssd`. The run had been started in the background, and its shell ended during the pause.
  A stopped `sleep` died in the same way, and lived once it had a process group of its own. Each test now has one.
- **Tests failed in a clone under a folder of mode 700,** since they start servers as another user. `tests/bugs/one` now mounts the program's folder where all can reach it.

## Three tests are strict again

`same_hash_stalls_metadata` allows no failover and no failed read, and `same_hash_freezes_nodes` no failed read and no absent node. The plain case of `ssd_readers_deadlock`
has 20 s again. It took 6.3 s on four cores. On two, beside a busy machine's other work, it took 11.0, 12.4, 12.7 and once 20.1 s, which only just passed.

## Seeds

Fresh seeds follow from the hash of `src/`. For the simulator that makes a run predict the next exactly. For real pools it fixes the choices and not the timing.
The fault campaigns' kept seeds are three, whose pool and failure the journal names. [The older failures](promises-check.md#every-run) are not run: most took 300 s or more, and all had an earlier nemesis.

## clang-tidy

It ran beside the compiler, so a fresh clone checked every file. `tools/tidy.py` now records each pass under a hash of the files that the compiler read, which ninja already lists.
Hashing those for `src/` takes 0.4 s. It also checks the C++ tests that `tools/lint-exempt.txt` does not name, but no fuzzer, since those are in another build.

## A second tree

With a warm ccache, on six cores that seven tests were using too, a fresh clone built `release` in 55 s (27 s of CPU, with one source changed) and `check` in 28 s (16 s of CPU). Each is one run.

## Why a change to one message rebuilds 120 files

This is not mended. `Message` has a field for every message, so `message.pb.h` includes all six other headers. `wire/outbox.h` includes that, and 115 of the release's 282 objects include `outbox.h`.

| A change to | Objects rebuilt | That name one of its types in any header | In their own source or header |
|---|--:|--:|--:|
| `common.proto` | 167 | 148 | 45 |
| `node.proto` | 146 | 77 | 42 |
| `admin.proto` | 145 | 96 | 43 |
| `payload.proto` | 125 | 27 | 11 |
| `replication.proto` | 122 | 44 | 10 |
| `client.proto` | 121 | 61 | 29 |
| `message.proto` | 120 | 119 | 44 |

The last two columns miss a use through `auto`, so they are floors. The plan, in order:

1. Move `NodeMessage` to `payload.proto`, so that `message.proto` need not import that. This one has since been done.
2. Declare `Message` in `outbox.h`, `actor.h` and `rights.h`, and include its header only where a field is used. That is a line in at least 44 files, and those are still rebuilt.
3. To go below 44, give the outbox a typed `Add<Lookup>(peer)` and the receivers typed batches, so that only the code which routes messages sees `Message`.

A precompiled header would gain less than the 2.5 s that `message.pb.h` takes to parse, of which 1.6 s is protobuf's own headers and `common.pb.h`.

## Whole runs

Each was in a fresh clone, with a warm ccache.

| Commit | Cores | Time | Result |
|---|---|---|---|
| c549f7b | 21, beside other work, with many tests unweighed and clang-tidy's cache cold | 27 min 58 s | Five failures, all real: [lost log lines](bugs/log-reader-stalls.md), [stuck repairs](bugs/repair-cut-off.md), two groups of mutants that tripped other checks than the ones named, and a stale include that kept the fuzzers from running |
| d1b4ddf | 28 | 17 min 39 s | All 353 passed |
| dc91797, twice | 32 | 15 min 54 s; 14 min 27 s | All 353 passed |
| 18b88e8, the first with the new data path | 19, beside other work, with clang-tidy's cache cold | 32 min 31 s | Six failures: [an idle drive](bugs/idle-drive-stays-full.md), [a restore that did not wait](bugs/lookup-passes-own-claim.md), a mutant that stamps had made harmless, two mistakes in tests, and formatting |
| df9ee83 | 27 | 19 min 47 s | Two failures: [a race in a test](flaky-tests.md), and a leak in the simulator, whose two sockets owned each other while both had a segment on its way |
| bc46533, twice | 32 | 15 min 36 s; 15 min 46 s | All 360 passed |
| 60defb7, the first with runs, lanes and short queues | 22, beside other work, with cold caches | 37 min 12 s | Six failures: [a slow reader](bugs/slow-reader-fills-the-window.md), [demand for runs](bugs/one-member-counts-as-its-run.md), [an empty window](bugs/window-of-no-bytes.md), [a smaller headroom](even-fill.md) and larger buffers, a mutant that tripped another check, and a test that lacked two new fields |
| 77005d4 | 32, beside other work, with cold caches | Over 22 min | The empty window again, in a seed that had failed before |
| 4c48f9e | 32 | | The fault suite's checker [did not expect a rebuild](flaky-tests.md#a-rebuild-with-no-restart) |
