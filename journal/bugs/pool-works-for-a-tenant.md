# The pool does a tenant's work with its own rights

**Found by** a tester of tenants and guards.

| Test, in `tests/bugs` | How it showed | Now |
|---|---|---|
| `relay_liar` | Another tenant's restores timed out after 5 s | 216 ms, beside 218 without the lie |
| `crowd_starves_owner` | No restore with the pool's token ended whole | All do, in 213 ms |
| `relay_liar_stalls_neighbour` | Restores on the relay's server went from 80 ms to 2,146 | From 64 to 97 |
| `listed_tenants_multiply_copies` | One token's copies took 48 MiB of 128 | 4 MiB |
| `made_up_repairs_wear_ssd` | An SSD wrote 550 MiB where its budget allowed 32 | 20 MiB |

Each new figure is of one run.

**Cause.** A relay fetched as the pool's token, with its reader's due time. Room for copies went by tenant alone. Every repair borrowed from the write budget, whoever had caused it.

**Fix** (R18). A fetch names the token and the tenant that it serves, and both ends and the SSD serve it in their share. The link file has no shares, so there a remote token's fetch has no head start.
Copies count by token too. A tenant that holds all 128 fetches of a level leaves four to each other tenant.

A leader notes an object whose seal proved false, or whose checksum a complaint proved wrong. Nodes take its repairs as Puts. Dropping such an object was
the other option, but another writer may have been told that it exists. The note is not logged, so after a failover the repairs that were pending may borrow once.

A ticket's proof now covers `into_room` too, by which a node decides whether Puts may make it evict. `test_a_write_needs_the_very_ticket` forges it.

**Cost.** On a full link, a copy that only another server's narrow reader has asked for gave way to this server's own restores. That [stalled crowds](busy-relay-stalls-crowd.md), so they now take turns.
