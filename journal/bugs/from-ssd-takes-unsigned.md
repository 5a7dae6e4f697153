# A pool recovered from an SSD took an unsigned memory image

**How it showed.** After `--from-ssd` and a release, a key that was never put was read from a forged image.

**Found by** a tester of the operator's tools.

**Cause.** A shard with no bars in etcd took its rebuild for the first after an upgrade, in which unsigned images count. A notebook brings no bars.

**Fix.** A recovery from a notebook records that etcd has lost writes. Once writes of this release have been lost, no rebuild is the first ([the same fix](restore-repeats-first-rebuild.md)).

**Cost.** If etcd is lost in the middle of an upgrade, memory that the earlier release kept is dropped.

**Test.** `tests/bugs/from_ssd_takes_unsigned.py`.
