# A tenant could test guesses at another's prompt

A tenant with a token for its own namespaces found 5 of 5 secrets in another's prompts, with no false guess. It was found by the outside review of 3cd7f4d.

**Cause.** A leader counted each chunk's continuations under 28 bits of its key, without its namespace. A key of one's own with the bits
of a guess then shared the count.

**Fix.** The counts go by whole keys, and no two share a place (`meta/leader/advice.h`). Going through the other requests and tables found four cousins:

- A prompt's group is made from its keys alone, and the demand on a group was kept by the group alone. It now goes by the namespace too.
- So do fan-out's rosters. When there is no room for another, one is borrowed only from the same namespace.
- Object ids counted each shard's tickets, so a writer could tell on which shards others' keys lay. They now follow the server's clock.
- A publish was told `never_published` for any dead ticket's id, under whatever key.

A tenant can still tell load, and that somebody has removed a key from a shard: `docs/security.md` says so.

**Tests.** `tests/bugs/guess_anothers_prompt.py`; `ATicketsIdDoesNotCountTheTicketsOfOthers` and `WhatBecameOfATicketIsToldOnlyUnderItsOwnKey`. The two
cousins in fan-out were found by reading, and have no test of their own.

**Cost.** Up to about 130 KiB for each shard that a server leads, where it was 16 KiB. Speed was not measured.
