# Needless bars filled the members' room, and then a Put freed its neighbours

**Found by** a tester of [the bars for superseded members](superseded-member-returns.md). After 600 prompts were put again under a hold, or after 8,000 Removes on one shard,
a Put of one key of an absent node's run cost the other 15. No eviction was counted.

**Causes.**

1. A run that was wholly replaced was dropped member by member, and so left 15 bars although it was freed.
2. The bars of Removes counted against the members' eighth of the room.
3. With no room for a member's bar, its run was freed.

**Fix.** An object loses all its keys in one step, in a Put and in an adoption alike. Each bar has a kind, and each kind its own room. With no room, the member is dropped
without a bar, and its run stays.

| With no room | Verdict |
|---|---|
| Free the run | Loses saved keys. |
| Refuse the Put | A Put is promised to replace a held object or a fragment. And if the run's node was given up, the Put is confirmed before anybody knows of the run. |
| Bar it anyway | Nothing would bound etcd's size. |
| **Drop the member without a bar** | Chosen. The younger object wins each rebuild in which it is reported. Until then the key may give its earlier bytes, which the promises allow after a loss. |

**Cost.** A bar takes 8 more bytes of memory, and a pool may have 9 million and not 8. A pack's group has one more optional field; a pack without it counts as Removes, as before.
A run that is replaced by several Puts still leaves bars for all but the last.

**Tests.** `tests/bugs/needless_bars_free_runs.py`, also with `removes` and `partly`; `SupersededMemberTest`; `LeaderRunsTest.ARunThatIsWhollyReplacedLeavesNoBars`.
