# A server that paid after the release made saved objects miss, and be replaced

**Found by** the tester who checked the record of clients' calls.

**How it showed.** A metadata server was paused while etcd was restored, and woke after the release. For up to 0.7 s, leased keys missed, and up to 60 of 256 got a second winner. With a leader cut off from etcd, 130 did.

**Cause.** [An earlier fix](all-given-back-too-soon.md) holds the old objects until the shard has read the Removes that were paid back. A held object's key counts as vacant, which is right only before the release.

**Fix.** A released object that waits for the bars keeps its key (`Leadership::AwaitsBars`). Its lookups and claims are told to ask again, and a publish cannot displace it.

**Cost.** Those calls wait for the reading of the bars, and can time out if the leader cannot reach etcd.

**Test.** `tests/bugs/late_payment_hides_objects.py`, also with `cut`.
