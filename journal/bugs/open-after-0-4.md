# The bugs that are open after 0.4.0

This is the list as of 0.5.0. [other-losses](../other-losses.md) and [the known issues](../../docs/known-issues.md) say what is left of it. These have files of their own:
[old objects that return](../limits-on-removed-objects.md), [superseded members](superseded-member-returns.md), [the holes](holes-left-open.md),
[a server on a wrong etcd](wrong-etcd-confirms-removes.md), [a crash loop](crash-loop-blocks-puts.md), [NIXL](repeated_hand_off_is_saved.md), [a moved model](moved-model-shares-no-image.md),
[a quota's holes](quota_leaves_holes.md), [full links](full-links-say-unavailable.md) and [a small node's memory](readers-pass-memory-bound.md).

### late_without_memory
- **Found by** a review of the documents, which disagreed about it. **Promise:** P7.
- **Cause:** ending a call allocates. A client frees a reserve for that, but any thread of the process can take it first.
- **Runs:** beside such a thread, a lookup with 1 s had not ended after 6 s. The control had.
- **To try:** an allocator of the client's own. No fix was built.

## Found by testers of the fixes

### slow_late_witness_holds_again
- **Class:** a hold without cause. **Promise:** D217 (a late node from the same loss causes no second hold).
- **Trigger:** a recovery by the guide, whose hold had a notebook's facts, is released. A node that saw later eras of the same lost history then returns, and its connection stalls for 4 s between its first heartbeat and its facts (iptables drops that packet).
- **Effect:** a second hold, in which 40 of 40 objects that were stored after the release miss. It stays after the stall ends.
- **Cause (read):** after 1.5 s `Witnesses::Poll` checks the bare version. `Eras::FirstAfter` places an unknown era by its number, so it looks like another restore.
- **Did the fix cause it?** Yes, by reading (fafb1ab4); its parent was not run. Its journal entry admits a like cost, but docs/restores.md excuses only a witness that follows "a hold which began without any facts".
- **Runs:** 3 of 3. `control` (no stall): no hold.
- **Limits:** the stall must begin within one round trip of the first heartbeat, or the facts must take over 1.5 s to send.
- **To try:** heartbeats could carry a notebook's latest eras, so that a server can place the loss without the facts. A longer wait would only move the failure.

### upgraded_pool_holds_for_nothing
- **Class:** a hold without cause; etcd lost nothing. **Promises:** D214, P2.
- **Trigger:** a node of 0.4.0 stops. A flaky link to etcd fails 2,300 calls, each of which should begin an era. The pool is upgraded, and the node returns.
- **Effect:** the whole pool is held: 40 of 40 objects miss, though they were stored after the upgrade, on another node.
- **Cause (read):** 0.4.0 saved no past eras, so `PastEras::LookUp` finds no volume, and doubts the notebook.
- **Did the fix cause it?** Yes (2089cbf3), knowingly: journal/debts-after-a-restore.md admits it. CHANGELOG.md and docs/upgrades.md do not, though the latter says to bring back any node that is down.
- **Runs:** 2 of 2. `control` (100 failed calls): no hold, twice. `new` (no 0.4.0): no hold, once.
- **To try:** hold only what is older than the doubted era's successor. Its test imitates 0.4.0 by deleting etcd's keys of eras.

## Leads that nobody has tried

From reading the fixes of 0.5.0, unless a run is named.

- Transformers' PhiMoE picks `long_mscale` by the batch, and is not refused. The tokenizer's settings count as harmless, and reach DeepSeek-V4.1 and MiniCPM-V 4.7.
- Shedding may drop Publishes or Removes in the tail of a half-served frame. A node that loses a replica before its confirmation may get an honest writer blamed.
- An image that 0.4.0 signed with two tokens has one key, which either token can recover.
- The buffers of readers that have stopped have no hard limit.
- A newcomer with the name of a metadata server that nobody can reach passes for its restart.
- A node on a new port that is paused through the last 3 s of `keep-memory` loses its image.
- After a restore of etcd, a node that had been drained and stopped shows as absent (seen twice).
- After 2 s of one-sided resets on etcd's ports, calls failed for 10 to 14 s more (seen once).
- A storm beside three unlabelled nodes that were cut off took 4.6 s of its 5 s (one run).
- A shared restore whose first chunks were read directly may still be declined. A delayed wish that reaches a later leader can undo its own cancellation.
- Six metadata servers, all 50 ms from etcd, mostly reported it out of reach under a stream of Removes (two runs).
- A restart of a metadata server during a node's crash loop cut SIGTERM's two minutes short: objects were replaced at 19.5 s (seen once).
- One tenant could fill a shard's 32,768 warnings about nodes. An heir with round trips over 0.5 s might lose its claim.
- One FREE that lingers for good keeps the node's other lingering FREEs waiting. The gate pairs one drive's deleted files with the bytes of all the node's drives.
- Neither the simulator nor `spec/runs.pml` checks the bars of superseded members, or the signed lists of live ones.
- Models other than LLaVA-NeXT that pad their images may lose hits when a larger image follows. An SGLang decode server with Gemma on `triton` may count on tokens past an image that nothing loads.
- The janitor ignores the spelling `keep_memory`. The roll's Job says "Every node has restarted" even if all have then exited.
- A rewrite of the Removes in etcd may race a late write-back. A server that is paused between its payment and its receipt, until after a second restore, would vouch for that one.
- `removes_starve_failover disk` failed a Clear once. `server_without_etcd_keeps_shards` took 8.7 and 13.3 s on a busy machine, where the docs say 4 to 6 s.
- An old member of etcd that is left running could vouch for a receipt. Where servers disagree on whether all was given back, `status` believes the last.
- With 200 TLS callers at once by one name, 30 to 70% timed out, against 15 to 30% before callers weighed all addresses (one run, at a load of 120). With one hung server under a name, `clear` took 6 s, and 2 s in 0.4.0.
- Where one host's readers named remote nodes as `local_node`, 49 of 1,227 restores of a crowd timed out. None did without that, or in a script of its own.
- Of two addresses, a neighbour's wins if it is listed first, or if the first server has heard none of its nodes yet. `quota` takes 4 s for each hung address that is listed first.
- Of about 13 sole metadata servers whose etcd and nodes were killed while a node was restarting, one used 1.3 cores for over an hour. Its lanes kept polling their leaders.
- One fresh seed failed "a node cannot be emptied": three copies of 0.44 s went one after another, against the check's 1 s.

## What second readers asked of the checks

- The simulated operator repeats Clears and quotas in 273 rounds of 3,000 seeds, where 161 need it. It should do so only when the lost history's `facts_changed_in` is forgotten.
- The second phase of the restored runs has no recovery. It should have a real one, with a release.
- No test shows a superseded member's return when its shard had no room for the bar.
- In the stand-in for Kubernetes, a pod's detached processes outlive it, and old janitors leave the list of pods at once.
- The NIXL test checks that nothing is saved only before its crowd. No test checks that a forgotten drain's order leaves etcd.
- 20,000 seeds no longer catch the mutant `ssd_entry_outlives_space` by the check `served`, so a unit test is its catcher. That change has had no second reader.
- `sharing_test.cc` does its own lookups, so no seeded test runs `RestoreCall` with `SlotReads`.

## Tests that failed on an overloaded machine

One whole run shared its 32 cores with a load of 150 to 370, so no test had cores of its own. `line_quadratic` reached 77% of its cap, `shared_restore_waits_for_tail` got 0 chunks in its 0.4 s,
`restarted_drain_counts_as_empty` had a Put of its set-up not stored, and the wheel's probe of CMake timed out. All passed unchanged in the next run. The load is the likely cause, and was not proved to be.
`longer_path_throttles` allows a restore 5 s. One in 46 runs took 4.0 s, and was not traced.
