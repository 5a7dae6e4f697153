# Grouped keys

**Problem.** A call on plain keys is a frame to every metadata server, and a Put's verdicts come to its nodes from all of them. Frames cost more than keys.

**The tag is at the front of the key,** behind a random mark of 16 bytes, so an adapter can append a head shard's number and stay in the group. No stored key has the
mark, so none moves. `Key.DigestsAreThoseUnderWhichObjectsWereStored` pins both kinds.

| Where the tag goes in the digest | |
|---|---|
| A field of its own | Changes every record, row and bar that is stored. Not built. |
| All of `high` | Groups under any number of shards, but leaves 64 bits to tell a group's keys apart, and whoever writes prompts could find two that collide. Not built. |
| **The lowest 16 bits of `high`** | Leaves 112 bits. It groups wholly only if the shards are a power of two. Servers do not change at all. |

**The hot shard.** A prefix of the input must give a prefix of the output, so the function cannot know where prompts part, and all that share a system prompt put the rest
of its last group on one shard. With groups of 16, a system prompt of one chunk would draw 15 chunks of every prompt there. Boundaries chosen by content have the same mean.
So groups begin at 0, 2, 4, 8 and 16, and a prompt adds no more than it shares. The price is that 32 chunks are five groups and not two, which on three servers is 2.6 frames
and not 1.7 (calculated). A system prompt of 17 chunks still draws 15. That has not been measured under load.

**A tenant's aim.** Any client could already choose its shard, by sending any digest or trying 64 keys. The tag gives it nothing new. The namespace is mixed in, so that the ranks of one
model do not all use one shard.

**Gain, by itself** (1aa4b28, three runs each, overloaded; the method is in [plans-in-answers.md](plans-in-answers.md)): the servers took 71,000 to 72,000 frames a second against
88,000 to 91,000, and restored 94,000 to 100,000 chunks against 86,000 to 99,000.
