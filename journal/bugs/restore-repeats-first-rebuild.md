# After a restore of etcd, a withheld drive of 0.2.0 opened whole

**Found by** a tester, by reading the code.

**How it showed.** A drive of 0.2.0 missed some Removes and the upgrade, and was rightly withheld. etcd was then recovered from a backup made before the upgrade, or with `--from-ssd`.
After `kvtarn release` its removed objects were served, though nobody had released that node. Those Removes are older than the backup, so the guide does not have them repeated.

**Cause.** Such a drive is trusted only in the first rebuild after the upgrade. A rebuild counted as the first if etcd had no bars of this version, and the restore had taken them.

**Fix.** No rebuild is the first once etcd is known to have lost a version with an era. Any upgraded node's notebook shows that, and `--from-ssd` records it.

**Cost.** If etcd is restored in the middle of the true first rebuild, drives that had not yet reported wait for `kvtarn release NODE`, and their unsigned kept memory is dropped.

**Test.** `test_a_recovery_of_etcd_does_not_release_it`, in `tests/formats/test_absent_drives.py`.
