# After an upgrade, a stopped node's memory was never given back

Once the program had been replaced, the image stayed in `/dev/shm` until a reboot, unless another node took it. The outside review
of 3cd7f4d found it.

**Cause.** The node started `kvtarn release-memory` by a path that no longer existed, and the failure went unseen.

**Fix.** If its program's file has gone, the node starts `/proc/self/exe`, which is still the old program.

**Test.** `tests/bugs/image_outlives_upgrade.py`.

**Cost.** That process is then listed as `exe`.
