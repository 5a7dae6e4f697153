# One flush without space left an SSD full until a restart

After one `fdatasync` had failed with ENOSPC, the SSD took nothing and confirmed no Remove, and `status` showed no problem. The
outside review of 3cd7f4d found it.

**Cause.** The first failure of a flush failed every later commit, since the kernel reports lost pages only once. For ENOSPC each
of those counted as a full disk, which is neither fatal nor reported.

**Fix.** A flush that fails for lack of space fails only the payloads that had been begun by then. Later payloads, and erasures,
go on. Any other error still fails the drive.

**Test.** `tests/bugs/ssd_full_for_good.py`, `FileDisk.GoesOnAfterAFlushThatFoundNoSpaceAndAfterNoOther` and
`Committer.AFailedFlushTakesEveryPayloadThatHadBeenBegun`.

**Cost.** None known. Not measured.
