# A restore made a quota evict its prompt from the head

After a restore of 0.7 s, all 16 chunks that a quota kept of a prompt lay behind a hole.

**Cause.** A restore that lasts over 125 ms renews the leases of the chunks that it has yet to read. A renewal counted as a use, and a quota also ranked an object by the end of its lease.
So the tail seemed warmer than the head, by far more than the 2 ms for each step of depth. The earlier tests only published and looked up.

**Fix.** Under a quota, a renewal extends the lease and is no use. The rank goes by the last use alone, and by the lease only when the coldest object turns out to be leased.

**Left as it is.** A leader cannot tell the renewal of a reader that has relays, so a prompt that was last read by a crowd may still go out of order. And where several metadata servers each evict their share of a burst,
each takes its own deepest chunks. With three servers, all 10 chunks that stayed of a prompt of 32 lay behind a hole. Published four at a time, the same prompts went in exact order.

**Tests.** `tests/bugs/quota_order_after_restore.py`, and `Quota.RenewingTheLeasesOfATailDoesNotMakeItOutlastItsHead`.
