# `status` called a pool healthy that needed its operator

| Script | Found by | How it showed | What `status` now says |
|---|---|---|---|
| `drain_cannot_end` | A tester of the operator's tools | Six nodes were drained to four. Nothing moved, and the command gave up after its minute. | That the drain is stuck, why, and what to do. |
| `namesakes_look_healthy` | A tester who tried ordinary set-ups | Of two nodes with one name, only one took part. | Both addresses, once heartbeats have come from two for 2 s. |
| `unreadable_token_file` | A tester of security | A leaked token stayed in force, since its replacement could not be read. | Which servers keep an earlier token, or earlier certificates. |

**Cause.** In each case a server knew, and only logged it. **Fix.** It reports that in its status too.

The drain is not refused at its start, since objects with fewer pieces can leave, and a node may be added meanwhile.
A server that cannot read its token file does not stop admitting callers: one mistake in a fleet's files would then stop the whole pool.

**Cost.** Three fields in the status messages. The scripts are in `tests/bugs`.
