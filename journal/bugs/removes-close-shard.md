# One tenant's Removes keep a rebuilt shard closed for good

**How it showed.** A tenant with 512 namespaces of 512 bytes made 13,000 Removes on one shard. The metadata server was killed, and a minute after its restart the shard
was still being rebuilt. etcd was intact.

**Found by** a check of the design for Removes, by somebody who did not write it.

**Cause.** A rebuild asked etcd for 500 packs at a time, and dropped any answer of over 8 MiB. It then asked for the same page again, for ever.
By calculation, 500 full packs with one short name come close to that bound too.

**Fix.** A page begins at 64 keys. It grows eightfold while it is under 256 KiB, and shrinks as fast after a failure, down to one key.
The salvage in `kvtarn up` stopped shrinking at 16 keys, and now goes down to 3.

**Test.** `tests/bugs/removes_close_shard.py`.
