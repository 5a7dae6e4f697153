# One tenant held all the claims of a shard

A tenant held the 32,768 claims of two shards, and most of another's prompts could not be stored whole. Found by the outside review of 3cd7f4d. Charging quotas from the
claim cured that for a small quota. With none, or one of 4 GiB, 3 of 20 prompts were still stored whole.

**Cause.** A shard gave its claims to whoever asked first, and a writer can choose the shard of its keys.

**Fix.** Beyond those 32,768, a shard has as many again for tenants that hold fewer than 1,024 in it. No claim that was granted before is refused now.
A token that can make up 33 tenants can still hold them all.

**Test.** `tests/bugs/one claim_hog unlimited`, and `claim_hog large`.

**Cost.** A shard may hold twice as many claims. Time was not measured.
