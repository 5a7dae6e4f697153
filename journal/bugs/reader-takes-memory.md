# A read-only token took a metadata server's memory

8,000 connections, each with all but the last byte of a frame, took 1.5 GiB. Found by the outside review of 3cd7f4d.

**Cause.** Every bound was for one connection, and nothing bounded a token's connections.

**Fix.** A server keeps one account for each narrow token, of the unfinished frames, waiting requests and unsent answers of all its connections
(`src/net/seats.h`). Above 128 MiB, a connection that holds over 4 KiB of it and adds more is closed. A token may have 65,536 connections to a server,
which is over four for each rank of 1,800 servers with eight.

**Test.** `tests/bugs/one reader_takes_memory`, and `SeatsTest`.

**Cost.** A few atomic additions for each frame of a narrow token; not measured. No fleet of 14,400 real clients was run against these bounds.
