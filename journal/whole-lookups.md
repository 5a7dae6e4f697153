# Shedding whole lookups

**Problem.** A call needs all its answers. Calls that asked together shared the servers evenly, and each server shed frames by itself, so past capacity most work went to calls that timed out.

| Change | Result |
|---|---|
| A client asks for 8,192 keys of its Lookup calls at a time. The newest call goes first once the oldest has waited 100 ms. | Of calls of 4,096 keys, 27 to 30 were answered in 0.5 s one after another. Of a burst of twice as many, 34 to 43 were (five rounds, `check` build). |
| The same, always oldest first | Under lasting overload each call begins as its time ends. It is the mutant `oldest_lookup_first`. |
| Servers take restores' lookups, and those of calls that have had other answers, before new ones | At twice the full load, three servers restored 104,000 chunks a second against 122,000 at the full load, which is 86%. Only 79,000, or 65%, had their answers within 0.5 s. They also stored 27,900 Puts. One run of b25cfaf, and none without this change. |

A client that marks all its lookups as under way gains on new lookups while its own queue is behind. They still get a part of every turn. No run has tried that.
