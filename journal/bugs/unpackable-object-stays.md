# Packed bytes that did not unpack kept their key

**Found by** the developers of packing.

**How it showed.** A faulty writer's key read as `corrupt`, and every Put of it was told "exists".

**Cause.** Each replica matched its sum, and no node unpacks.

**Fix.** The reader complains, and one holder reads the key's bytes and tries to unpack them. The leader drops the key if that fails and the sums of what was read add up to the writer's checksum. To believe the reader would have been shorter, but one bad machine could then empty the pool.

**Cost.** The node holds up to 64 MiB beside its replicas for a moment, and larger keys are not checked. Nor is a whole copy whose reader may not write, since only a writer's binding is believed; nor a header whose version may be a later release's. Complaints have two new optional fields.

**Test.** `tests/bugs/unpackable_object_stays.py` and `Packing.AKeyGoesOnlyIfANodeCannotUnpackItEither`.
