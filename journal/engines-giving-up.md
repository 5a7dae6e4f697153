# When to give a load up

**Shipped.** A load was given up once its chunks in place were 5% or 0.1 s behind what the engine would have computed by then. But the first chunk of a slow link comes late, and the next ones
with it. So a load was dropped after 0.15 s, to spend 3 s computing.

Now the time that each way still needs is compared. A real server restored 2,048 tokens of SmolLM2-135M three times at each rate, without near copies, on a busy machine. Computing them took 3.0 to 3.2 s.

| Mbit/s | Before: restored | First token, ms | After: restored | First token, ms |
|--:|--:|--:|--:|--:|
| 1,000 | 3 | 361 to 373 | 3 | 334 to 398 |
| 500 | 1 | 576 to 3,090 | 3 | 568 to 646 |
| 300 | 0 | 3,075 to 3,633 | 3 | 865 to 968 |
| 200 | 0 | 3,555 to 4,080 | 3 | 1,321 to 1,362 |
| 30 | 0 | 3,156 to 3,537 | 0 | 4,892, then 4,073 and 3,716 |

The last row is the price. Until something has arrived, a slow link cannot be told from a hesitation, so the first hit on a hopeless link takes about half as long again as a miss. The scheduler then declines hits by itself.

| Rule for the rest of the load | Verdict |
|---|---|
| Its bytes, at the mean pace so far | Reasoned only. One lost packet after two chunks of 256 predicts 25 s. |
| The pace without the longest gap, and twice any silence | Failed on made-up times. It gave up the last chunk of a steady load, since every gap looks like a silence. |
| **That, but only a silence beyond the longest gap counts,** and time already waited is taken off | Kept |

A model with windows or recurrent layers gets nothing from a load's head, so there the whole hit would be recomputed. The old rule ignored that.
