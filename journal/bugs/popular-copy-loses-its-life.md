# A popular relay's copy lost its long life after a minute

**Found by** a reviewer, from reading.

**How it showed.** It was not seen in a run. From 63 s after its first plan, or 13 s under a quota, a gap of 3 s dropped a copy, and the prompt crossed its tree again.

**Cause.** A copy kept the expiry of its first plan, though the leader renews its name and its charge with each.

**Fix.** Every plan that names a copy puts off its expiry.

**Test.** `OwnCopyTest.EachPlanRenewsItForAsLongAsAQuotaIsCharged`.
