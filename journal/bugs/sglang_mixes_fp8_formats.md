# SGLang's namespace did not say which format of FP8 a page had

**Found by** reading the code. It was not run on AMD's GPUs.

**Cause.** `--kv-cache-dtype fp8_e4m3` means one format on an MI300 and another elsewhere. The host's pool holds both as bytes, and both devices are called `cuda`.

**Fix.** Under ROCm the namespace says so, with the format. Those servers start cold once.

**Test.** `test_gpus_with_different_formats_of_fp8_share_nothing`, in `tests/engines/test_sglang.py`.
