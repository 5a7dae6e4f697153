# A layout of very many channels made calls outlast their timeout

**Found by** the tester of near copies and packing.

**How it showed.** By a valid but wrong layout, an object of 256 MiB had four tokens. With timeouts of 0.2 s, its publish took 1.2 to 1.4 s, and any reader's restore 1.1 to 1.2 s. Each took about 1 GiB more memory.

**Cause.** The bases of all channels were chosen, and spread into a table, in one step that no cancel ends.

**Fix.** A writer leaves an object raw if it has over 262,144 lines of channels. A model of 96 layers with 96 heads has 73,728. No table is made that would exceed 32 MiB:
each part then looks up its own bases, so such objects of earlier releases still open. The format is the same.

**Tests.** `Codec.LeavesRawWhatHasTooManyChannelsToChooseBasesAtOnce` and `Codec.MakesNoTableForAHugeLayout`.
