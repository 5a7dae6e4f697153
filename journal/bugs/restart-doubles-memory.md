# A node took twice its memory to restart

**How it showed.** A node of 256 MiB with 400,000 objects ran in 353 MiB, and started in 519. The bound, 3% and 128 MiB beyond `--memory`, is 391.
One of 880 MiB with no SSD stopped in 1,161 MiB and started in 1,164, against 1,034. The check at start-up asked for only 1% and 64 MiB.
And by reading, an image whose table passed protobuf's 2 GiB would have been lost whole.

**Found by** a tester of the data path.

**Cause.** Only the records of a running node were paid for. A start held the catalogue in two lists beside them. A stop made a list, then one message of all its rows, then its text, and then a copy of that to sign.

**Fix.** The loan that pays for records now pays for these too.

- The catalogue is counted first, and the node lends memory for that many records while it is read. There is one list, whose pages go as the records come.
- Memory cannot be found at a stop, so the room for its list is lent all along.
- The table is written, signed and parsed a row at a time. Its format is the same.
- The check asks for the whole bound, which the documents and the chart now give too.

The first node now stops in 349 MiB and starts in 326. The second starts in 965.

**Options that lost.** To free each record as it is listed gives no page back, since records and indexes share pages. To touch the memory only once the drives are open would race with the first Puts.

**Tests.** `tests/bugs/restart_doubles_memory.py`, with and without `no-ssd`, and now without its 10 MiB of grace. `ImageTable.MayBeLargerThanAnyMessage`; no real node was run with so large a table.

**Cost.** Beyond 78,000 replicas in memory, or 32,000 with an SSD, each takes 320 bytes more of `--memory`, and one on SSD takes 32. A start reads the catalogue's tree once more.
A node whose limit leaves it less than the bound no longer started, until [that was undone](upgrade-needs-more-memory.md).

**Limits.** The bound is of the process. The table's file, about 200 bytes for each replica in memory, lies in `--memory-dir`. Salvaging a damaged catalogue still copies its list.
