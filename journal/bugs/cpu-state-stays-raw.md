# Without AMX, vLLM's state on a CPU was not packed, and nothing said so

**Found by** a tester of the engines: the pool held 100.0% of 23.6 MB.

**Cause.** Those kernels keep a block's keys transposed, and the layout said otherwise. The test was skipped on such processors.

**Fix.** The layout follows the keys. The engines' new `packing_bytes_total` shows what packed.

| Layout, for SmolLM2's state | Size in blocks of 16 | Of 32 | Of 128 |
|---|--:|--:|--:|
| As before | 1.0 | 1.0 | 1.0 |
| By the values' channels | 0.72 | 0.81 | 0.91 |
| **By the keys' channels** | 0.72 | 0.72 | 0.72 |

**Tests.** `test_vllm_packs_by_default_and_answers_as_it_did` in `tests/engines/test_packing.py`, which now runs on any CPU, and `test_packing_is_counted` in `tests/python/test_adapter_core.py`.

**Cost.** Rows of one value unpack slowly. On a busy machine, a restore of 11.8 MB over loopback took about 20 ms in place of 5, and its publish 35 in place of 25.
