# One rule says which pool a caller means

**The problem.** [Changes needed most of the caller's addresses](changing-a-pool.md), while reads, Puts and nodes guessed, on the ground that a wrong guess costs
only misses. It cost more: [a client read a neighbour that Removes never reached](bugs/wrong-guess-outlives-remove.md), the two rules
[counted a repeated address differently](bugs/repeated-address-picks-pool.md), and [a node joined a neighbour](bugs/starting-node-joins-nothing.md).

**The decision.** The rule for changes (`wire/canvass.h`) now decides everything. `PoolChoice` only says whom to ask and how long to wait, and
`launch/find_pool` does that for commands. `Mandate`, `IsMeantBy` and the ranking of claims are deleted: a client that has a pool may change it.

The rule had been kept from reads because a list with two retired addresses of three must still be served. So the record now keeps the last 32 addresses that its
servers have left, and the map shows them. A former address is a weaker claim than a present one, and both are weaker than an answer.

A node differs in two ways, and neither is a guess among pools.

- Some node must be the first of a new pool that has a dead neighbour's address. After 2 s it overlooks the rival, but it still needs the majority.
- Its image and its drives name a pool. It takes another only if that has every address, which is how an operator moves it.

| Option | Why it lost |
|---|---|
| A node joins the pool that its image names, wherever that answers | A namesake's image from another pool can lie in the same folder. Waiting is never wrong. |
| Take a pool at once if it lists most addresses, as reads did | A neighbour that still lists addresses which our servers have taken over would win by answering first. |
| A name for each pool | Exact, but every caller's settings would have to change. |

**The cost.**

- A new client needs answers from most of its addresses, and not one. It asks them all at once, so that is still one round trip. If half of them hang, it waits 0.5 s.
- `clear`, `quota` and `explain` ask all addresses at once, and wait up to a second for one that hangs.
- A list in which half of the addresses were never the pool's is no longer served. Nor is one whose servers were retired before this release, or are dead and
  known to the caller by an address that no name of the record resolves to. The error names each address.
- The record and the map gain an optional field.

**What no rule on addresses can tell.** A neighbour that has, or has had, most of a caller's addresses looks exactly like the pool that was meant.
