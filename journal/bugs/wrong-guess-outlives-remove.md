# A wrong guess at the pool costs more than misses

**Open.** `tests/bugs/wrong_guess_outlives_remove.py` shows it every time, and 0.5.0 does the same.

**How it shows.** Two clients have the same three addresses. One is stale, and a neighbouring pool that accepts the token has it. The first client starts while its own pool's servers are paused for a second, and takes the neighbour.
The second starts later, takes the right pool, and has a Remove and a Clear confirmed. The first goes on reading the key, which it had put in the neighbour. Its own Removes are refused for as long as it lives.

**Cause.** [The rule on most addresses](../changing-a-pool.md) guards changes only, on the ground that a wrong guess costs a read a miss. But Puts follow the guess too, and a client never leaves a pool that still answers.

| Option | Why it was not built |
|---|---|
| A client that has never had most of its addresses goes on asking, and moves to a pool that has | One that was rightly given one live address and two retired ones would move to whoever got those two, and could then clear that pool. It would also read the key until it had moved. |
| Such a client neither reads nor puts | `neighbour_shuts_pool stale` and `one_name_two_hung` need it to serve. |

Pools with tokens of their own are not affected.
