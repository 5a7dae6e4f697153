# An outside check of greatest ages and replacements

Before 0.6.0, somebody who had written neither recorded clients' calls on real processes, at e28b2b52, and held them to promises 1 to 6 and 14.
One bug was found, and is fixed. No recorded read gave wrong bytes, a loser's bytes, or an object beyond its age.

## What was promised

- **A replacement** ([pieces.md](../docs/pieces.md#a-put-replaces-what-cannot-be-read)). A Put is stored while too many holders are absent, and told "exists" while one is, or once they
  are back. It waits 1.5 s for nodes that have just stopped. Leases stand, a wish passes on, and a run loses only the keys that are put again.
- **A greatest age** ([tenants.md](../docs/tenants.md#a-greatest-age)). No call gets an older object, and nothing makes one younger. The least age holds, also for what is stored, and 0.5.0's objects are too old.
  Space is freed in about 5 s. Only the pool's token changes an age. One wrong clock expires nothing.

## Records

Five clients and three ranks with shared buffers made plain and grouped calls, on three busy cores. Each metadata server had its own boot id and wall clock.
The checker knows nothing of `src/`, and first caught all of its planted violations.

| Pool | Age | Faults | Their number | Calls | Replaced | Violations |
|---|---|---|--:|--:|--:|--:|
| Pieces | None | Two or three nodes leave and return, while a leader fails | 14 | 95,985 | 526 | 5, see below |
| Pieces, TLS, narrow tokens | 6 s | Crowds with relays; nodes, servers and ranks fail | 22 | 114,486 | 43 | 0 |
| Pieces | 8 s | One clock jumps by 1 or 400 days; all metadata servers die; detours | 41 | 131,896 | 0 | 0 |
| Racks, SSDs | None | Rolling restarts of nodes and servers, and a shrinking fleet | 20 | 111,412 | 64 | 0 |
| Two copies, SSDs | 25 s | Repair, a restore of etcd, a shrinking fleet | 16 | 131,475 | 236 | 0 |
| Pieces, after the fix | 8 s | Clocks, rebuilds, detours, a shrinking fleet | 22 | 96,997 | 249 | 0 |

They verified 523,261 chunks, 19,121 of them in an object's last half second. Expired keys missed 99,779 times.

Shorter scripts tried an upgrade from 0.5.0, three ways of losing ages with etcd, replacements with holders paused, killed and returned, and 54 odd command lines. All held, but for what follows.

## Found

**One clock could vouch for itself.** On one machine, the wall clock jumped two days ahead under an age of an hour. Two metadata servers then restarted, while the third stalled for 1.5 s.
All 64 objects expired, though no shard was rebuilt. With no restart, one restart, or no stall, none did. Two servers without a calendar took each other's
wall clock for a second one, even on one machine, and the third then followed them. Now only another machine's clock counts, so servers on one machine wait for a peer's calendar, or until they have led for a second.
After that, none of 64 expired (`MaxAge.NorWhenTwoThatShareItRestartAndMeetFirst`).

**`max-age 'chat/*' 6M` meant six minutes.** Whoever meant months lost the tenant's objects at once. It is refused.

**The manual was wrong in three places.**

- It counted an age from the start of the Put, but the date is the claim's. A Put that waited 3 s for a paused leader was read 3.2 s after it began, under an age of 2 s. The records have 1,248 such hits.
- A read that a replacement overtakes can say "miss", though the key was never vacant: the client does not mix two objects in a buffer. Those were the first run's five violations.
  The checker now excuses a miss if the key was replaced during that very read, which happened 24 times in all. That change has had no second reader.
- The steps after a restore of etcd did not say to repeat a change of an age.

**The simulator's `age` forbade what the manual allows.** Seed 910491 failed it, alone among 3,000. A leader was frozen for 0.45 s, clock and all, under an age of 0.19 s. It resumed, heard no peer,
and said that an object of 0.53 s existed. To such a server a suspension looks just like a jump of its wall clock, so it cannot both count the one and ignore the other. The manual had that limit; promise 14 and the check did not.
The check now allows for the time that metadata servers spent frozen, and is unchanged in a run without that. It allows for it in both directions, though no seed has shown an early expiry.
`max_age_ignored` still fails 6 of the first 150 seeds, and a new scenario requires that a suspension counts once the servers meet. That change has had no second reader.
Not tried: a server that sees its wall clock jump could hide what may be too old, until it hears a peer. One that is alone would then miss after every jump.

## The changed checks, read again

| Check | Verdict |
|---|---|
| `tests/faults`: refusals, misses, rebuilds, `gate` | Stricter. Absent holders excuse no refusal and no miss. A replacement needs a Put under way and too many holders out, and never excuses its successor's going. |
| `tests/sim/history.cc`: `saved`, `winners` | As strict as the new rule allows. A miss still needs a publish that was not rejected, and too many hidden holders. |
| The same: `revived` | Looser after a grant, where one hidden holder is enough to skip it. After a lookup's miss it is unchanged. |
| `publish.pml`, `pieces.pml` | `Single` and `Saved` give way only to a publish that finds the object unreadable. Each new safeguard has a switch. |
| `runs.pml` | Stricter: two more assertions, and no adoption ends a claim. |

Two made-up histories that a correct pool could produce now fail `tests/faults`. Neither has been seen, so neither is excused:

- While the gate has one node out, the machine stalls so that a second seems absent and the leader does not notice its own stall. A Put then replaces an object, which `gate` forbids.
- One holder has come back empty before its leader knows, and another has just died. The client may then say "miss", where the checker wants "unavailable".

No seed of the simulator varies a wall clock or shares a machine. Only scenarios do.

## Not checked

Kept memory across the upgrade, a suspended machine, a full pool under an age, and the sweep of millions of objects.

**Not explained.** In one run, libfaketime set a server's clock back. 49 of 64 objects then missed, and the pool never became healthy. The same jump lost none with a preloaded library that changes only the wall clock.
So libfaketime's effect on timed waits is suspected, and that is not proved.
