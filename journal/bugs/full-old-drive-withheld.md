# A full drive of an earlier release was withheld, though it was never away

**Found by** a test of upgrades, and listed as open in 0.4.0.

**How it showed.** A drive of 7b3d991 opened whole at the upgrade. If its file system stayed full until its node and the metadata servers had restarted, its objects then missed until
`kvtarn release NODE`. Meanwhile they were not repaired, and could be evicted.

**Cause.** The mark which says that a drive has opened whole is a row of its catalogue, for which there was no room. Without it, the drive looked like one that was put back later.

**Fix.** The node first sets the modification time of the drive's label to a digest of the replicas' ids. It still writes the row once there is room.

| Way that lost | Why |
|---|---|
| An empty file | A full XFS cannot make one. |
| Rename `clean` | A killed node left none, and it may be needed as the catalogue's log. |
| A bit of the catalogue's mode | It would vouch for an older catalogue that is copied over the file. |

**Cost.** One hash for each replica as a drive opens. The drive is still withheld if its file system keeps no nanoseconds, or power fails before it has written the time.

**Test.** `tests/bugs/full_old_drive_withheld.py`.
