# Large drives and small replicas were wiped minutes late

**Found by** a tester of metadata and redundancy, and by the tester who checked a record of requests.

**How it showed.** On 15 TB of XFS, a key removed 12 s after the start was still in the files 120 s later. A Clear of 40,960 objects of 8 KiB took 96 s on ext4.

**Cause.** The wiper had one queue, with an entry for each replica and the whole drive at its head. It took 64 MiB in a step, even of holes, and always rested four times as long as it worked.

**Fix.** Freed space is wiped in passes, by offset, with neighbours joined. The walk after a start takes turns with those. A step ends after 10 ms and not after 64 MiB, and a pass that has lasted a second stops resting, unless it has to overwrite.
The first case now takes 10 s. [The journal](../erasure.md#at-full-size) has the limits.

**Tests.** `WiperTest`, and `SegmentsTest.ZeroesAsFarAsItSaysAndNoFurther`.
