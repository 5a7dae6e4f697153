# A recovery of etcd by the guide brought removed keys back

**Found by** a tester of the operator's tools. In each case the metadata servers ran throughout, so the guide said that nothing need be repeated unless one logged a failure.

**The common cause.** Silence counted as success. A server that never reached the restored etcd, or was killed while it wrote, logged nothing.

**The common fix.** That all was given back is now a fact in the record, which `kvtarn status` shows. Without it, calls count as lost. [The design](../debts-after-a-restore.md) has the options and the costs.

Each row also had a cause of its own. Its test is `tests/bugs/NAME.py`.

| Name | How it showed | Cause | Fix |
|---|---|---|---|
| `cut_off_server_undoes_removes` | One of three servers could not reach etcd: 40 of 128 removed keys were read. | The common one | `recover` names the server, and the status says to repeat. |
| `moved_restore_undoes_removes` | etcd had its old name at a new address: 32 of 32. | curl kept the old address for 60 s. | It keeps it for 2 s. |
| `slow_give_back_undoes_removes` | The server was killed after the guide's 10 s: up to 4,319 of 9,375. | It wrote back at the tenants' pace of 256 KiB/s, and meanwhile gave `recover` no sign of life. | No pace, and it answers. |
| `relabel_blocks_give_back` | Nodes had been given labels: up to 76 of 128. | One transaction put a node's key twice, which etcd refuses. | Edits of one key do not share a transaction. |
| `old_backup_outranks_removes` | 2,300 eras had begun since the backup: 32 of 32. | The two histories listed no era in common, so the lost one ranked first. | The record notes the gap, and ranks it after the backup. |
| `quick_restore_loses_remove` | etcd was replaced between a Remove and its mark, and no call failed. There was no hold. | The mark landed in an etcd that lacked the Remove. | Each write and swap requires the server's last write to be there. |
| `restore_revives_quotas` | Of 140 removed quotas, 12 came back, and a tenant lost 34 to 36 of 40 objects. | The give-back went by the list of the last 128 removals. | It also removes a quota that the lost history once had, and lacked in the end. |

**The same mistakes elsewhere:**

- Removes that were written back after an early release were not read until the next rebuild. Leaders now read them at once (`Restore.ACutOffServerStaysInDebtAndItsRemoveCountsAfterTheRelease`).
- A notebook from a forgotten era was trusted, though its version might have been lost (`Restore.ANotebookFromAForgottenEraIsHeldOnce`).
- Stamps were kept for only 256 eras (`GiveBackTest.AStampIsKeptForAsLongAsItsEra`).
- Once both were forgotten, a lost era could outrank one from after the restore (`GiveBackTest.ACallAfterTheRestoreOutranksLostOnesWhenAllAreForgotten`).
- The simulator found that a lost Put ranked lowest, and was freed, if its era was the last to have been forgotten.
- It also found that a node whose lost version had been forgotten kept its sessions, so its objects stayed unlisted (seed 2073 of `--restored`). Such a node now attaches anew.
- A server could forget a write that had no mark yet. It now refuses further writes instead.
