# An outside check of Removes, restores of etcd and the choice of a pool

At e28b2b52, by somebody who had not written the code: real processes, etcd 3.4.23, three cores of a busy machine. It covers promises 9 to 12, docs/restores.md and "One pool" in docs/client.md.

## What did not hold

| Promise | What happened | Now |
|---|---|---|
| A node keeps its notebook in its kept memory | An empty one did not, and removed keys were read with no hold. | [Fixed](bugs/empty-node-drops-notebook.md) |
| A wrong guess at the pool costs a read only a miss | A key was read after a confirmed Remove and Clear. | [Open](bugs/wrong-guess-outlives-remove.md) |
| Older disks are noticed if most nodes have seen a lost version, and half report within 12 s | A pool grew from two nodes to six after the backup. One old node was half of those listed, and served 20 removed keys from 1.7 s until the other five reported, at 7 s. With all six listed it served none. | It is case 1 of the limits, since nothing that had reported knew of the others. The promise now speaks of the nodes that the backup lists. |

## Recorded calls under faults

A checker that uses only the command and the client recorded every call, and held the record to the promises. Each run was made once, without the workload that needs the C++ client's `versions`.

| Faults | Count | Calls | Confirmed Removes | Confirmed Clears | Violations |
|---|--:|--:|--:|--:|--:|
| Older disks of etcd, silent or recovered, with a fault during the hold | 24 | 214,312 | 5,162 | 242 | 0 |
| Metadata servers killed, paused, cut off and replaced; the same for etcd; power cuts | 90 | 252,595 | 9,391 | 350 | 0 |
| As the first, but from a snapshot, and with the fix | 18 | 252,400 | 8,506 | 307 | 0 |

A story's steps each count as a fault. Of its 40 direct checks, 37 passed. One lacked a file in our folder, and passed with it. One expects a Put of an unreadable key to be refused,
which promise 2 has changed, and passed without that line. One is the known drain from six nodes to four. Failovers took 0.05 s after a kill, 0.32 s after a pause, and 0.63 s after two.

## What held, by hand

| Promise | Trial |
|---|---|
| A snapshot shows its own restore | Six silent restores: with servers dead, running, paused or missing; with no witness; with a late one. Each caused one hold, and no removed key was read. |
| Nothing is confirmed while a server is unfenced | None of ten Removes and Clears was, even of an absent key, an unused namespace or a prefix. A restart or a waking ended the wait. |
| A sound pool never holds | Each member of etcd replaced; leases, compaction and defragmentation; two and three members killed; every process killed; `down` and `up`. All 240 Removes were confirmed. |
| Two of three metadata servers may be dead | Removes and Clears were confirmed. |
| An upgrade from 0.5.0 | It caused no hold, kept one that stood, and undid no Remove. A later snapshot's restore was noticed with no witness. |
| Servers return on each other's addresses | The pool rebuilt by itself. |

## Costs that the manual states

- If every metadata server returns under its name on a new address, the pool is down until one `kvtarn retire NAME@ADDRESS --dead`. That is so even for an only server that was stopped with SIGTERM,
  where 0.5.0 recovered by itself. `status` says "Restart it, or retire it", and does not mention `--dead`.
- Once two dead servers of three are retired, new callers with the old three addresses can neither remove nor clear.

Not tried: etcd 3.5 or later, and an etcd so busy that it hides a restore.

## Changed tests, read a second time

| Tests | Verdict |
|---|---|
| `cut_off_server_undoes_removes`, `old_payment_counts_again`, `proxy_vouches_for_etcd`, `late_payment_hides_objects`, `release_outruns_write_back`, `from_ssd_evicts`, `test_recover.py` | As strict, or more. |
| `quota_set_again_revives_others`, and three scenarios and two mutants about debts | What went checked `all_given_back`, which is gone. |
| `tests/sim/restores.cc`, `restore_under_faults.cc` | They now excuse lost calls in runs that used to claim that all was given back, as the promise does. The first still demands the write-back of servers that ran throughout. |
| The mutants `removes_leave_no_mark` and `past_eras_not_saved` | Each has another catcher. We did not run them. |
| `Failover.AServerIsLeftOutForAsLongAsItIsSlow` | It follows [the new rule](late-is-not-dead.md), which three new tests cover. |
