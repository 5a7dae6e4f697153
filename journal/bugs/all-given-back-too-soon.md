# The status said that all was given back, and calls were still undone

**Found by** a tester of [the recorded debts](../debts-after-a-restore.md). Each test is `tests/bugs/NAME.py`.

## `release_outruns_write_back`

- **How it showed.** A leader was cut off from etcd during the last payment and the release. 168 of 1,024 removed keys were read, even after it had restarted.
- **Cause.** It heard of both from its peers, and obeyed the release before it had read the Removes. That it had yet to read them was not replicated, so its heir never did.
- **Fix.** The index records which write-back its bars include. While that is not the record's, the shard holds the old objects, and whoever leads it reads the archive.
  Making `kvtarn release` wait would not have helped, since the leader obeys the record and not the answer.
- **Cost.** After a payment that follows the release, calls for old objects [wait](late-payment-hides-objects.md) until that read ends. A lookup that hits makes one more virtual call.

## `old_payment_counts_again`

- **How it showed.** etcd was recovered from a backup that had been taken during an earlier recovery. 32 of 32 removed keys were read.
- **Cause.** The backup listed the earlier payments. The one node that could have voided them was down.
- **Fix.** A server says that all was given back only while it hears every node that the archive lists, and has accounted for their notebooks.
  Having `recover` drop all payments would have ended every recovery by the guide in repeating the calls.
- **Cost.** While a node is absent, the status says to repeat the calls.

## `old_payment_counts_again unseen`

- **How it showed.** The same, but the node had seen nothing later than the backup, and was up. 32 of 32 removed keys were read.
- **Cause.** Nothing that etcd or a node stores tells such a backup from the record itself.
- **Fix.** No etcd process outlasts a restore. So a debtor leaves a receipt with the start times of etcd's processes. A server that starts on a paid debt believes it only if one of them still runs.
  The times are compared only for equality, so no clocks need agree. A missing receipt, or metrics that cannot be read, mean that the calls must be repeated.
- **Cost.** One small key for each server's name. If all of etcd merely restarts after the payment, the status says to repeat the calls.
  Under such a hold, a silent member delays a server's start by 3 s, and a missing receipt by 4 s.
- **What is left.** A debtor that is paused between its payment and its receipt, until after the second restore, would vouch for the new processes.

| Option | Why it lost |
|---|---|
| Have `recover` drop all payments | Every recovery by the guide would end in repeating the calls, and a supervisor's restart would still believe them. |
| Compare etcd's cluster id and Raft term | Two restores with the same flags can give the same of both. |
| A receipt on the server's disk | A metadata server has no disk. |
| Let payments expire | A second restore can come within any period. |

## `quota_set_again_revives_others`

- **How it showed.** 140 quotas were removed, and the last was set again. 12 came back, and a tenant lost 36 of 40 objects.
- **Cause.** A list of under 128 removals was taken to be complete, but setting a pattern again shortens it.
- **Fix.** The record stores the version from which its list is complete. A give-back keeps the later of the two records' versions.
- **Cost.** One optional field of the record. A list that 0.4.0 had already shortened still looks complete.
