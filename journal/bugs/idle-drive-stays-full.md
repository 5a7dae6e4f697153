# An idle drive was called full for a minute after it had room again

The fault suite found it, with `--pool ailing --seed 124434166926234`. A file system was freed three seconds before the load ended, and `status` was not healthy within 45 s.

Only a replica's write ended the mark, and one of the node's two drives got none. Shortening the mark's term would have called a drive healthy that was still full.
A node now rewrites a free sector every 10 s while a full drive is idle. A segment's sector needs no new room, so that write also fails while the file system has under 8 MiB free.

`SsdTest.AnIdleDiskIsReportedFullOnlyWhileItIs` and that seed check it.
