# A tenant at its quota evicted another's objects from a pool with room

**How it showed.** `test_long_prompts_that_would_each_fill_one_placement_group` failed once, on busy cores. With twelve prompts in place of three, 7 of 11 runs lost 4 to 24 of the victim's 90 keys, three of them with no fault at all. The pool was under two thirds full.

**Cause.** A tenant's tickets evict its own objects at once, but the leader learns of the space only from the next heartbeats. Until then the tenant counted twice, so no node seemed to have room, even after a heartbeat. Its Puts then stayed in their group, and filled it.
The earlier guess was half right: most nodes did not report that they were full.

**Fix.** A Put waits if there would be room but for its own tenant's tickets. Other tenants' tickets still count, or one that kept some open could stop it for good. None of 8 such runs then lost a key.

**Test.** `test_a_whole_quota_of_tickets_before_a_heartbeat_shows_what_they_evicted`, and the mutant `own_tickets_fill_the_pool`.

**Cost.** Such a Put waits 250 ms where it used to evict.

**The same double count cut objects into fewer pieces,** which take more of the quota. `test_a_publish_of_ten_times_the_quota_is_all_stored` once waited in vain for its tenant to be within a usual object of its limit, presumably after the eviction of a larger one.
Four runs of 512 such Puts each had one to five of those, and four had none once that Put waited too.
