# A relay on a busy server stalls its crowd

**Found by** a tester of this release's fixes. No release had it.

**How it showed.** Six servers restored one prompt with a narrow token, while engines kept two relays' links full. Nine of 30 restores timed out after 20 s. A lone one takes 1 s.

**Cause.** Since 5dfe2ed1, a fetch for a remote narrow token had no head start among a server's processes. The engine's restores have about 2 s, so even later ones went first.
And a crowd's copy comes in steps of 40 ms, each of which began its wait anew.

**Fix.** The wait counts from when the relay was asked for the copy, by its own clock. And the fetch has its reader's due time in every other turn of 100 ms.

| Option | Restores over 5 s | Slowest | Median restore beside a liar (about 70 ms without) |
|---|---|---|---|
| Both, as chosen | 2 of 90 | 7.0 s | 157 and 205 ms |
| Only count from the copy's start | 6 of 30 | 7.1 s | 103 ms |
| That, with a fixed head start of 2 s | 3 of 30 | 7.5 s | 144 ms |
| Only turns, of 150 ms | 6 of 60 | 10.9 s | 66 and 222 ms |

These are few runs, on busy cores. Turns of 20 ms left the liar's neighbour over 400 ms. Before 5dfe2ed1, 2 of 60 restores took over 5 s.

**Cost.** A liar comes first on a relay's link for half of the time.

**Test.** `tests/bugs/busy_relay_stalls_crowd.py`. `relay_liar_stalls_neighbour.py` holds the other side.
