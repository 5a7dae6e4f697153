# Kept objects were evicted when a metadata server restarted

**How it showed.** A tenant wrote at its quota during a graceful roll, and 16 to 32 of about 190 kept keys went.

**Found by** three testers separately, one of them by checking clients' records.

**Cause.** Each server took the quota to have been cut if its own kept bytes passed 1.5 times its share. A server that has just got two shards back has a tiny share.

**Fix.** Servers report their kept bytes with their usage, and wishes are disregarded only if the whole pool's pass three quarters of the quota, as the manual says. A doubtful report counts as nothing, which spares. Recording the limit in each wish was the other option. It lost, since handovers could then let wishes grow to the whole quota, and stop its Puts.

**Test.** `tests/bugs/handover_breaks_wishes.py` and `handover_drops_wishes.py`.

**Cost.** One field in a report. While a server's reports are missing, a quota that was cut may spare too much.
