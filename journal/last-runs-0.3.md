# The suites that `./dev test` leaves out, run for 0.3.0

## Sanitizers

At 17fc515, on twelve cores of a busy machine, once each.

| Build | `faults` | `cluster` |
|---|---|---|
| `asan` | All 8 pools passed | None failed; 6 were skipped |
| `tsan` | **3 of 8 failed** (seed 131103835) | **21 failed**, 363 passed, 6 were skipped |

The failures under `tsan` were read once, and none was mended or run again.

- **The fault pools were too slow.** `ssd` never got 95% full, and `shelved` refused two Puts after 4.2 s. `rolled` was still not full after 90 s, so its run broke off before any fault. Its 108 failed reads
  were not examined one by one; the first came 8 s after etcd had stopped answering, as the run was being taken down.
- **"Read lock of a write locked mutex"** ends every benchmark that forks. A child makes the lock of `base/openssl_use.cc` anew, which the sanitizer does not see.
- **A data race, three times,** is reported as a node stops, between two releases of one `std::future`'s state. One is inside libstdc++, which is not instrumented, so it is probably false.
- Eight reports are of benchmarks that could not enter a namespace, probably because the sanitizer runs a thread of its own.
- Not every failed test was traced to one of these. `test_rotation_under_load_fails_no_call` and `test_a_reader_that_misuses_its_buffers_takes_nothing_from_the_others` were not.

## Engines

All on CPUs. The suite was run in parts, on the last few commits, and never whole.

| Tests | Result |
|---|---|
| vLLM 0.32, but for `TestEachModel` | 156 passed, 1 was skipped, 1 failed as expected |
| vLLM 0.36, but for `TestEachModel` | 113 passed, 1 was skipped, 1 failed as expected; 44 were not run |
| `TestEachModel` | Last run at 84f2e6b, before the fixes for recurrent state. One case failed on each version, since the file's pool was too small. That is mended, and the case passes on 0.32. |
| LMCache | 89 passed at b8617dc |
| SGLang | None failed at 84f2e6b; 4 were not run |

One lead, from reading alone, was not tried. With vLLM 0.36 on a GPU, and recurrent blocks larger than a hash's, a false state might be cached under the same hash as a true one, and
[the connector](bugs/vllm-caches-false-state.md) would then evict the true one. Speculation with a recurrent model could not be run on a CPU.

## Not run on the last code

`./dev test bugs overload`, the GPU suite, and the fault campaign on 100 nodes.
