# A prefetch promoted only what fitted into the free memory

**How it showed.** The fourth prefetch of `./dev measure ssd prefetch` never ended. At an eighth of that size, the fourth and fifth brought 10 and 8 of 32 chunks into memory. With a write budget, however ample, none brought over 18.

**Cause.** With a budget or a nearly full drive, a promotion may take only memory that is free already. A node passed over every waiting replica as soon as one did not fit, although demotions were about to make room.
By its fourth prefetch the benchmark had nearly filled the drives. The guess of an overwhelmed server was wrong.

**Fix.** A prefetched replica waits for room, until 2 s have passed with no progress. All ten prefetches then brought every chunk.

**Test.** `Prefetch.OneThatIsLargerThanTheFreeMemoryWaitsForTheDemotions`, and the mutant `prefetch_waits_for_nothing`. The cluster's test had repeated its hint until it was done.

**What is left.** A prefetch does not warm the part of a prompt that is in memory already, so its own promotions could push that out. That was reasoned, and not seen.
