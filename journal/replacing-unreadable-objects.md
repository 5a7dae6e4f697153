# A Put replaces an object that cannot be read

**The problem.** A key whose object had too many holders away could be neither read nor put. That lasted until the leader gave those nodes up: 13.5 s after a
kill, two minutes after SIGTERM, twenty when over half of the nodes had gone, and for ever while a node [crashed in every start](bugs/crash-loop-blocks-puts.md).
When such a key begins a system prompt, everything behind it is useless, though engines compute it many times a second.

**How it was known.** Sixteen nodes held 100 prompts, and five got SIGTERM: 77 prompts were blocked for 121 s. With nine, 99 were blocked for 1,189 s.
Each of the rules behind that was documented, and their product was not.

## The options

| Option | Verdict |
|---|---|
| Give a node up sooner | Tried for the crash loop. It turned saved objects into misses in 4 of 1,500 seeds. |
| End the wait once absent nodes span two racks | Not built. It leaves 13.5 s, and the crash loop. It also gives up objects that nobody puts again, though their nodes may return. |
| Treat the object as a fragment, and end the claim whenever it becomes readable | Tried for the crash loop; 3 of 10,000 seeds failed. An object becomes readable through a heartbeat, an inventory, a repair or a release, and each needed its own code. |
| **Decide once, at the publish** | **Shipped.** |

The publish already checked that its keys still missed, for the sake of held objects. That check now asks one function, `OccupancyOf`, which the claim asks too.
Fragments, held objects and objects whose holders are away are one case of it. An adoption no longer ends a claim, and that code is deleted: the models hold without it.

The second attempt's seeds had failed partly on the simulator's belief that a grant, or a renewal, says "this key is vacant". A renewal now says nothing. A grant says that
the key holds nothing which can be read without the nodes that its leader was hiding. The simulator works that set out from heartbeats and inventories, and not from the leader.

## Smaller choices

- **A writer waits, and is not refused, while holders are visible but not reachable.** Lookups still name a node for 1.5 s after its connection ends. To replace then would
  take a sound object whenever a token is changed, since that ends every connection. To say "exists" would overstate. So the first Puts after a scale-down wait up to 1.5 s.
- **A leader that has just begun to hear nodes again waits too,** on the same test as its lookups.
- **A lookup still says "unavailable",** and not "miss", since the object may come back. It now also says whether the key is being written, so that `restore(wait=)` waits.
- **A wish passes on without asking for room,** unless the new object is larger than what it replaces. The room is a quarter of the nodes that are up, so after a scale-down it may be overdrawn already.
- **A run loses only the keys that are put again.** Each takes a bar while there is room. `tests/cluster/test_replace.py` replaces 9,000 members in one shard: 7,812 get bars, every Put is stored, and the other members are read when their node returns.
- **The adapters need no change.** Their breaker stops lookups after three that are "unavailable", but not saves, and it probes each second. That was read, not run.

## What it gains

48 servers in 8 racks ran the main job at a light load, and 14 got SIGTERM. The figures are of the next 30 s: 244 restores, with an ideal hit rate of 84%.
Each row is one run, with the same seed, on four shared cores. The second was a build with probes. Neither read a wrong byte.

| | Restores that said "unavailable" | Hit rate | Puts refused | Hit rate in the 5 s after |
|---|--:|--:|--:|--:|
| 0.5.0 | 80% | 13% | 1,134 | 16% |
| Now | 14% | 73% | 0 | 81% |

What still fails is each broken prompt's first restore. The restores' p99 rose from 959 to 1,562 ms, from those of the first second.
On the sixteen nodes no prompt is blocked after 1.9 s, with five or nine nodes, and either signal.

## The models

| Model | States | New safeguards, each of which it fails without |
|---|--:|---|
| `publish.pml` | 15 million | A claim takes nothing; the publish checks, ends a rejected ticket and displaces; leases stand |
| `pieces.pml` | 28 million | The publish decides; one piece may be away; leases stand; returning pieces are refused |
| `runs.pml` | 0.5 million | A claim takes no member; a publish takes only its own |

The code was drafted first and the models were changed before it ran. They found no fault in it. In `pieces.pml` the second Put shares two nodes with the first, so it could never have replaced a whole object.
It may now go elsewhere. Letting a third Put do that took 46 million states and 3.4 GB, and held.

## Wrong guesses

- That the fault checker only needed one more excuse. It looks for an object's end from the moment at which its Put began, and a replacement always lies within the successor's Put.
  So at first it excused the successor's loss too, and counted the old object's nodes against the new one. Four of its new histories showed that.
- That a node which is asked to stop would serve to test the simulator's check. Its last heartbeat arrives from an earlier life, which excuses it for 3 s, and two mutants were caught only by the scenarios' own expectations. Those scenarios now cut the nodes off.
- Three scripts in `tests/bugs` waited for a Put to be stored as the sign that a node had been given up. They now wait for a miss.
  Two more, `healed_server_drops_nodes` and `readers_get_node_given_up`, took such a Put for the defect, and failed. They now look for a miss too.

## What is left

- A leader that hears a minority of the nodes cannot tell a scale-down from its own deafness, and lets Puts replace what the others hold. Those keys stay readable, from the nodes that it hears.
- A sound node that congestion makes absent counts as away. With another rack dead, Puts replaced 12 of 200 objects in `readers_get_node_given_up`.
- An object whose holders the leader hears, and clients cannot reach, still "exists".
- The fault checker still excuses any refusal while two racks are out, and its runs make few replacements: 0 to 95 replicas in 40 s. It does catch `one_absence_replaces`.
