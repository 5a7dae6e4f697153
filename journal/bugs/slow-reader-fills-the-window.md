# A slow reader filled a sender's window

With [short queues](../short-queues.md), one range fills a sender's window. A tenant that read 2 MB/s held that range for 30 ms at a time, and another tenant got one range in between. Its restores timed out
(`tests/bugs/slow_peer_sets_rate.py`).

The slow ranges did not lapse, because the time to lapse follows the link's rate. That rate was the slow reader's, and the sender had stopped believing single quick ranges.

The time to lapse now goes by single ranges again, and the window's size still does not. That would not help beside a reader that is just quick enough never to lapse. So while several tokens are in line,
a peer with nothing in the window may have one range beyond it. A sender that serves one token queues what it did before. The two changes were tested only together.
