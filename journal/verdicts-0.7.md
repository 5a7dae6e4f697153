# A verdict on each bug that the records of 0.6.0 admitted

A reader listed 122 bugs and gaps from the journal and the manual, and eight testers left leads. Each was checked against the code, the changelog and [the bugs' files](bugs/README.md) while 0.7.0 was being made.

*Fixed* names the file that has the test. A *limit* gives its argument. *Open* names its test, if it has one. **Untried** means that nobody has made a real attempt at a fix, and "by reading" that nothing was run.
The review ran the cases that it says it ran, on two busy cores, and did not repeat other people's tests.

## Wrong answers

| Bug | Verdict |
|---|---|
| Older copies of all etcd's disks undo a Remove | [Fixed for late witnesses](bugs/late-witnesses-undo-remove.md). Open with none: `older_disks_have_no_witness`. [Waiting for the nodes was modelled](unwitnessed-rebuilds.md). A disk for each metadata server is **untried**. |
| A client stays with a neighbouring pool | [Fixed](bugs/wrong-guess-outlives-remove.md). |
| `trust_engine` shares old state after an edit | [Fixed](bugs/trusted-engine-outlives-edit.md), [also for an edit that is undone](bugs/trusted-engine-read-undone-edit.md). |
| A drive that missed a Remove under 0.2.0 brings the key back | [A limit](limits-on-removed-objects.md): nothing stored tells it from a drive that missed none. `old_drive_missed_remove`. |
| A grouped key that was put again gives its earlier bytes | [Fixed](bugs/unsaved-bar-revives-member.md), also if its old node restarts. |
| A plain key that was put again gives its first bytes after further losses | [Fixed](bugs/replaced-object-returns.md) if the first object was still listed. Otherwise a proved limit. |
| A Remove is confirmed by the wrong pool | A limit, [under the one rule](one-rule-for-the-pool.md): a neighbour with the token and most of the addresses looks just like the pool that was meant. |
| A release undoes a lost Remove that was not repeated | A limit while only etcd has a disk: a Remove that only dead servers knew leaves no trace. No test. |
| After a silent restore, a cut-off leader and backup serve removed keys | A limit while shards serve without etcd: they see what they would in an outage. `spec/fences.pml`. A bound on that time would weaken that promise, and is **untried**. |
| After two lost histories, calls are taken in the wrong order | Open, with no test. The objects are held first. To drop those whose dates disagree with their order is **untried**. |
| Objects are served past their greatest age after a suspension or a restart | [Mostly fixed](calendar-by-vote.md). Open, [with no possible fix](bugs/wrong-lead-is-stored.md): `wrong_clocks_at_restarts stepped` and `jumped`. |
| Engines share state that differs under one `revision` | Narrowed: [a sample of the weights counts](bugs/sglang-harmless-separates.md). The rest is the user's word, since hashing all takes minutes. |
| A false `retire --dead`, or an etcd member on an old disk, gives a shard two leaders | A limit: a server that is cut off cannot learn that it was declared dead. These are stated assumptions. |
| vLLM's build for CPUs computes wrong state | [Fixed](bugs/cpu-state-only-warned-of.md), by refusing it. |
| Figures overstate a hit | No bug in the pool: they are advice, and a restore verifies. vLLM's `cached_tokens` after a load that ended early is still too high, by reading. |

## Lost data

| Bug | Verdict |
|---|---|
| Sound nodes are given up under overload, and a rack's death then loses objects | [The loss is fixed](bugs/given-up-rack-loses-hot-objects.md), and [so is a cause](bugs/few-packets-collapse.md). A node that nobody hears for 13.5 s cannot be told from a dead one. |
| Puts replace objects on running nodes | [Fixed](bugs/heard-holder-replaced.md). Open after 12 s of a split: `split_side_replaces`. |
| A writer that avoids nodes evicts beside room | [Fixed](bugs/avoiding-writer-evicts-beside-room.md). |
| Two deaths lose an object that has one parity | A limit: three pieces of a quarter cannot hold it. Two parities are a setting. |
| Crowds evict saved objects | [Fixed in a pool with room](bugs/crowds-evict.md). In a full one it is [a measured trade](room-for-copies.md), of up to a third of a node. |
| A starting node joins a neighbour | [Fixed](bugs/starting-node-joins-nothing.md). |
| A stop hook gives up after an hour | A limit: a supervisor takes no refusal. `kvtarn roll` never acts without a yes. |
| A drain exits with 0 while its node holds pieces | [Fixed](bugs/drain-said-0-too-soon.md) where stopping it would lose an object. Open: with too few nodes left, objects lose their parity. |
| Repairs evict for want of a node that starts over ten minutes late | Open, with no test. Any bound has that edge. To wait until the node is retired is **untried**. |
| Kept memory goes if the token is replaced with no overlap | [A limit](bugs/refused-memory-deleted.md): the image cannot be told from a thief's. |
| Old releases lose data in upgrades and roll-backs | A limit for old programs, which cannot change. [Three](bugs/mismatch-rewrites-memory.md) [such](bugs/mismatch-second-restart.md) [losses](bugs/lost-wait-splits-object.md) were fixed. A first greatest age expires undated objects, as it must. Open: two cases in `tests/upgrades`. |
| Fast clocks expire objects early at a restart | [Fixed](bugs/one-clock-sets-calendar.md) for a minority of clocks. Most being fast looks like a long outage. |
| A kept object was evicted, and a declined wish is not reported | [One cause is fixed](bugs/keep-for-turned-away.md). Open, with no test: `keep_for` reports no refusal, though `keep` does. |
| Full nodes evict beside empty new ones | [Fixed](bugs/large-pool-ignores-new-fifth.md) from a fifth of the capacity. Less is a trade, so that they are not flooded. Open for large chunks: `large_chunks_evict_early`. |
| One flipped bit drops a leaf of a catalogue | [A limit of this format](bugs/catalogue-bit-loses-drive.md), within promise 2. |

## Security

| Bug | Verdict |
|---|---|
| A read-only token reads and forges others' near copies | [Fixed](bugs/read-only-token-sees-near-copies.md). Holders of one token that may write still share a region, as SECURITY.md says. |
| Without TLS, whoever alters traffic takes over a connection | No bug: TLS is the defence. The chart still sets up none. |
| The chart's etcd has no credential | Open: `tests/deploy/test_chart_etcd.py`. |
| Every node holds the pool's token | By design, and stated. A narrower token would be a new feature. |
| A removed member of a run stays in the files | [Fixed](bugs/removed-member-not-erased.md). |
| Removed bytes outlast 30 s | Fixed for [drives](bugs/drives-wiped-late.md), [large Clears](bugs/big-clear-erases-late.md) and [near copies](bugs/slow-restore-keeps-cleared.md). The rest, such as a restore that is still reading, is listed in the guide to erasure. |
| One tenant can evict or stall the others | Open, and listed in the guide to security. No test. |
| A writer can store wrong bytes in its namespaces | A limit: the pool cannot judge state. |
| Narrow tokens and certificates cannot be revoked singly | By design, and stated. |
| A writer's false report holds the gate | [A limit](bugs/holes-left-open.md): a liar sends what a client that is cut off sends. `writer_holds_gate` checks the minute. |
| Logins can be passed on, and weak tokens guessed | No bug with TLS and a token from `--new`. Stated. |
| SSD files are unsigned, and nothing is encrypted at rest | By design, and stated. Root on the machine also has the token. |
| HTTP takes tokens in the clear | No bug for the servers, which have TLS. `kvtarn.serve` needs a proxy, as its guide says. |
| With NIXL a client can name another request's blocks | vLLM's hole. [Such state is never saved](bugs/repeated_hand_off_is_saved.md). |
| Load and guesses give something away | A limit: tenants share links. Stated, as is the search of 2^64 hashes. |
| Hostile machines slow new connections, and local users transfers | Bounded, and stated as not defended. |

## Crashes, hangs and overload

| Bug | Verdict |
|---|---|
| 1,820 nodes collapse at half load | [Fixed](half-load-at-full-size.md), as is [the collapse for lack of packets](bugs/few-packets-collapse.md). |
| No run at full size is valid | Open. The pool is now full and the checker knows of the caps, but it fails every run, and hits are 13 points short. |
| Three metadata servers do not carry the target load through a death | Open: `failover_at_full_load`, by hand. It has [an entry of its own](failover-at-full-size.md). |
| A rebuild has no bound | Open: `rebuild_has_no_bound`. |
| A server that is late only for clients fails Puts | Open: `late_server_fails_puts`. |
| Heavy loss deposes sound metadata servers | Open, with no test. It is in the known issues again. |
| A call is late with no memory | Open: `late_without_memory`. |
| All shards stop if a server fails while etcd is down | A limit for a silent server, which may be leading behind a cut. To go on once its address has restarted is untried. |
| A sole server needs etcd | Open: `sole_server_needs_etcd`. |
| A slow crowd fetches twice | [No longer shows](bugs/slow-crowd-fetches-twice.md). Slow links were not run again with 900 readers. |
| Paused relays cost a reader its timeout, and crowds slow others | [Fixed for one](bugs/paused-reader-times-out-others.md). Open for two, with no test. |
| Restores fail near a shared uplink's capacity | Open, with no test. |
| A pool whose servers all move stays down | `status` now [names the cure](bugs/moved_server_waits_for_retire.md). Open: `moved_server_waits_for_retire`. |
| Full links say "unavailable" early | [Fixed while etcd answers](bugs/full-links-say-unavailable.md). |
| A starved client says "overloaded" | [Fixed for tiny restores](bugs/tiny-restore-refused.md). Open: `starved_client_overloaded`. |
| A crashed server's stop hook waits an hour | [Fixed for the units](bugs/stop-hooks-had-no-token.md). Open for a hook of your own. |
| Lossy links are called stuck | Open: `lossy_links_called_stuck`. |
| A node-sized Put misses the simulator's second | The check is wrong, and seed 7000124334 still fails it. Its nodes are capped so that a copy takes 0.55 s, and its client may open two connections for three copies. The check should allow for both. |
| A call ends late when a thread gets no core | A limit: a call may not end while that thread can write to its buffer. Promise 7 now says so. |
| With 500 callers, a partition after packet loss makes nodes absent | [Replaced](bugs/few-packets-collapse.md) by a rule for congested servers. |
| More restores are "overloaded" on a small node with slow readers | No bug: the price of the bound on memory. |
| Hundreds of drains may overload the servers | Not run. It is still only calculated. |
| A link that falls tenfold has long queues | Open, in a model only. |
| A silent LMCache server, or a debug log, makes a request wait | No bug: both waits are bounded or chosen, and stated. |

## Other promises

| Bug | Verdict |
|---|---|
| A key that does not unpack stays | [Fixed](bugs/unpackable-object-stays.md), but for the two cases in the known issues. |
| A key "exists" that no client can read | [Fixed for stuck nodes](bugs/stuck-key-exists.md). Open: `hurried_reader_never_replaces`. |
| After a yes, a client that is cut off misses | A limit: the other side of the false report. |
| A second hold, after over 16 lost eras | Open, with no test. Nothing is lost. |
| A drive of 0.2.0 that opens late is withheld | Open: `old_drive_opens_late`. |
| With two damaged pieces, a readable key says `corrupt` | Open, with no test, and now in the known issues. No byte is wrong. |
| `./dev test install` cannot run | [Fixed](bugs/stop-hooks-had-no-token.md). |
| A new quota evicts a prompt's head | Open: `quota_leaves_holes`. |
| Half of the nodes are stuck, and still used | Open: `stuck_half_is_not_repaired`. |
| A dead writer's 5 s went unchecked beside relays | Fixed: `tests/cluster/test_storm.py` checks it again. |
| A tenant passes its quota while servers cannot hear each other | A limit while Puts go on in a partition. Stated. |
| Callers with two retired addresses cannot remove | [Fixed](one-rule-for-the-pool.md). Open after `--from-ssd`: `from_ssd_forgets_addresses`. |
| Under a quota, narrow tokens get no near copies in a full pool | Open. It keeps them from evicting another tenant's objects. |
| 100 small nodes fill only to 94% | Open: the fault suite, by hand. |
| Engines lose hits with NIXL, recurrent layers, bursts and hopeless links | Open: `decoder_saves_no_answer`. The others have no test. |
| An evicted page of SGLang's is never saved again | [Fixed](bugs/sglang-next-turn-leaves-hole.md). |
| Pinned memory outlasts a node's limit | Open, with no test. It is off by default. |
| `retire --dead` times out; a rendered chart cannot be upgraded; a small node shares few reads | The chart [is fixed](bugs/rendered-chart-could-not-upgrade.md). The others are in the known issues. |
| The mover slows decoding under `--enforce-eager` | A missed aim, and stated. |
| Aims of speed are missed | Still so, and listed with the figures. |
| Guarantees left the manual | See [below](#promises-that-had-been-weakened-or-dropped). |

## Failures that had no cause

| Failure | Verdict |
|---|---|
| An audit found 7 objects lost | [Probably the benchmark's starved stand-ins](bugs/unexplained-losses.md). Not proved. |
| Objects missed after a clock was set back | No bug: it repeats only if the tool also moves the monotonic clock. |
| A killed pool did not open whole | [Probably a slow etcd](bugs/slow-etcd-never-recovers.md), which is fixed. 45 runs had no wrong or missing byte. |
| A node never joined in 60 s | Open, and unexplained. |
| The writer's node took a piece of 19 Puts of 20 | [The test is back](bugs/pod-writer-has-no-node.md). The cause is inferred. |
| A `crash` in one large run | Unexplained. Its details are gone. |
| A sole server used 1.3 cores for an hour | [Repeated at 14% of a core, and fixed](bugs/sole-server-polls-without-etcd.md). |
| A resumed node was not heard; calls failed after resets on etcd's ports | Open, and not tried again. |
| A resumed node did not exit with 0 | Open, and unexplained after 3,000 repeats. |
| A tenant lost keys to another's long prompts | Unexplained, and not seen since 0.4.0. |
| Eight tests failed on a loaded machine | Unexplained. Two others [had causes](bugs/tests-that-counted-on-luck.md). |
| A saved object was "unavailable" beside a slow etcd | Its seed is in `tests/faults/failed-seeds`. A slower etcd can bring it back, which the promises allow. |
| Five tests fail under ThreadSanitizer | Open, and not run again. |
| Six of the engines' tests fail on this processor | Not run again by this review. |
| Single slow runs: Puts after a drain, short lookups, publishes, eight ranks | Unexplained. |
| A seed did not replay, and one failed `liveness` | Seed 9200055680 now gave one digest twice, which shows little at another commit. The other is the node-sized Put above. |

## What had never been checked

| Gap | Verdict |
|---|---|
| The brief's size on the released code | [1,820 nodes and 900 readers](half-load-at-full-size.md) have run. For 30 million objects, see [that entry](failover-at-full-size.md). |
| A full pool of 1,800 nodes | [Run](checking-a-full-fleet.md). |
| This release on a GPU | Not run when this was written. |
| Physical cards and drives, real models, systemd and Kubernetes | systemd [has run](bugs/stop-hooks-had-no-token.md), and so has [a real API server](bugs/chart-set-variables-twice.md). The rest has not. |
| etcd 3.5 and later | A tester ran 3.5, which passed. 3.6 has not run. |
| The engines' whole suite, audio, video and real routers | CI still runs only a part. Media but images, and real routers, have not run. |
| Greatest ages under wrong clocks, in a full pool and at size | Clocks [are tested](bugs/one-clock-sets-calendar.md). The rest is not. |
| The checkers excuse much | One excuse for revived objects, and one for frozen servers, are gone. The rest have had no second reader. |
| Tests with no successor | The writer's piece is back, and replaced members have a scenario. A declined shared restore has only `begun_shared_restore_shed`. |
| 500 callers on many machines | [Run](half-load-at-full-size.md) with full nodes, but with no graceful stop. |
| Two parities at size, a large roll, several cards, Grafana | Not run. Wiping a large drive [was](bugs/drives-wiped-late.md). |
| An audit of the handshake, and longer fuzzing | Not done. |
| Leads of 0.5.0 with no verdict | By reading, two are true and open: one tenant can fill a shard's warnings, and the roll's Job counts nodes that have exited as restarted. The other six are untried. |
| Tests that skip silently | Open: CI does not fail on a skip. |
| The clients' protocol is checked only in form | `tests/upgrades/test_running_client.py` runs today's client against a later protocol. No client of 0.6.0 is kept as a fixture. |

## The testers' leads

The engines' leads have [their own page](engines-leads.md).

| Lead | Verdict |
|---|---|
| Drained and stopped nodes delay repair | Real, and a loss: [fixed](bugs/scale-down-delays-repair.md). |
| A missed `close --cancel` opens the gate | Real, and [fixed](bugs/missed-cancel-opens-gate.md) once that server hears from another. |
| A date in a configuration file is empty, and a setting may have two spellings | Real, and run. `rack` and `tls-dir` are then ignored. A token is refused. |
| A drain frees its replica on a duplicate that nobody has read back | True, by reading. If that duplicate has rotted, the object lacks one piece until a scrub finds it, as with any rot. R13 now says so. |
| Drained nodes stay among placement's candidates | Not run again. It costs 1.30 bytes a byte for 1.25. |
| A new leader orders all its tombstones in one turn | True, by reading. Its cost was not measured. |
| The fifth with room is judged on 32 candidates | [Fixed](bugs/large-pool-ignores-new-fifth.md). |
| `depart` gives up after a minute (two testers) | [Fixed](bugs/depart-gave-up-at-once.md). |
| Hundreds of departures on a slow etcd | Not run. |
| A failed drive trusts a stuck node | [Fixed](bugs/bad-drive-drops-needed-piece.md). |
| Two stuck nodes vouch for each other in a large fleet | [Fixed](bugs/stuck-pair-vouches-for-itself.md) but for the first seconds. Not run with hundreds. |
| Slow senders hold `kvtarn.serve` | [Fixed](bugs/slow-callers-held-serve.md). |
| Clients under a limit on threads | [Fixed earlier](bugs/client-no-threads.md). |
| Forging a near copy | [Ended for read-only tokens](bugs/read-only-token-sees-near-copies.md). A writer can forge its objects anyway. |
| Backlogs at an engine's sizes | [The cause is fixed](bugs/backlog-never-clears.md). Not run at those sizes. |
| Probes get a node given up | [Fixed](bugs/lookups-make-nodes-absent.md), and [idle copies need none](watching-near-copies.md). |
| The unheard rack with SSDs | Not run. The fix does not depend on the tier, by reading. |
| Detours under pure overload; a collapse that outlasts an outage | [The first is fixed](bugs/few-packets-collapse.md). The second never showed. |
| A roll of 500 full nodes, more than three servers, 400,000 near copies | Not run. |
| A Put of 256 MiB into tiny objects evicts on several nodes | Not run. |
| A relay's room shrinks with near copies, and leaders plan by all of it | Not run. A relay that refuses costs its readers a fetch from further up. |
| Ranks lose their room at a quota | [Fixed](bugs/nodes-never-hear-of-quota.md). |
| A trickling filler holds up a quick client; closing a large region blocks the near thread; `mlockall` afterwards | Not run. |
| Small objects are slower from near copies | One run, not repeated. |
| The guide's recovery does not close the pool; the hooks never ran under systemd | [Fixed](bugs/stop-hooks-had-no-token.md). |
| A drain after a yes exposes the rack | [Fixed](bugs/gate-ignored-drain.md). |
| `helm upgrade --reuse-values` from 0.5.0 | Not run. |
| A collapse into huge pages fails on a new kernel | [Fixed](bugs/near-copies-charged-to-engine.md). |
| Borrowed pages come back small | Not measured. |
| A taint that evicts etcd's pods; Karpenter and GKE; no priority class | Not run. The chart sets no class. |
| Nothing makes `/run/kvtarn-links` at boot | True for the units, by reading. Processes then use `/dev/shm`. |
| Names are lost without a fault of etcd | [Fixed](bugs/nameless-never-erased.md). |
| Raising an age revives objects | [Fixed](bugs/raised-age-revives-expired.md). |
| A calendar that is ahead expires everything at a restart | [Fixed](bugs/wrong-lead-is-stored.md). |
| Wiping on XFS and tmpfs | [The wiper is new](bugs/drives-wiped-late.md). tmpfs was not run by this review. |
| The tests turn near copies off | [Fixed](tests-run-the-defaults.md). |
| Late packets, remains of packed objects, and ages with wrong clocks, in a record | Not run. |

Of two seeds that [the work on standing](standing.md#what-is-left) left, 5017705 is [fixed](bugs/trials-fill-a-crawling-link.md). 5007097 still fails, and that page says why.

## Promises that had been weakened or dropped

Ten were weakened in 0.6.0 with no reason given.

| Promise | Now |
|---|---|
| No answer comes from another pool | Restored, by [one rule](one-rule-for-the-pool.md). |
| A Put goes to the nodes with room | Restored, unless they fail the writer's probes too. |
| A drive that lags, fills, fails or is missing evicts nothing | Restored. `one_slow_drive_evicts`, `full_drive_empties_pool` and `dead_drive_empties_pool` were run. |
| Leaving memory loses nothing, and reading evicts nothing | The first is restored for a lone writer (`SaturationTest`). **The second does not hold** in a full pool without SSDs, or under a quota. |
| A slow node is avoided in about 1 s, and a popular one is not marked | The second is restored (`SlowNodeTest`). The time was not measured. |
| A stuck node is named in about 3 s | The guide gives the rule, and the time was not measured. It **does not hold** for a pair behind one switch. |
| Three servers carry the target load after one has failed | **Does not hold.** |
| No reader stays with a slow relay, and the last of 900 waits three times as long at most | **The first does not hold.** The second did in three runs (2.8 at worst), which is no bound. |
| Only repairs and drains borrow from the write budget | **Does not hold.** Copies for readers borrow up to `--memory`, or reading would evict. |
| The janitor gives back kept memory | **Does not hold** after a change of `memory-dir` with a roll of over an hour. |

Twenty-seven rows had left the manual. Most are now among [the smaller promises](../docs/promises.md#smaller-promises). Their unit tests and scenarios were run, and so were `hung_ssd_never_stops`, `leave_forgotten`,
`status_forgets_nodes`, `paused_meta_misses_retirement`, `shared_restore_waits_for_tail`, `tenant_spends_budget` and `less_memory_erases_ssd`. What `status` says, the client's refusals and vLLM's two were checked by reading.

| Not restated | Why |
|---|---|
| A handover delays Puts by 0.25 s | **Does not hold.** It waits for claims, for up to a second. |
| A slot is reused only when every rank has released it, whatever the time | **Does not hold.** A removed object is wiped under a paused reader, who verifies what it copies. |
| A node sets no memory aside for a Put until it pulls | It may for the next few in line. |
| An SSD is no longer behind after 3 or 10 s; `up` takes 15 s; a duplicate goes within seconds | The times were not measured. |
| Only etcd's `/health` and `/metrics` stay open; a prefetch promotes no parity; a revoked token gets no more | These hold, by reading, and follow from what the guides say. |
| The example engine has no other files; a rejected draft is not saved; LMCache's guard stores only what was computed | These hold, and the guides still say them in other words. |
