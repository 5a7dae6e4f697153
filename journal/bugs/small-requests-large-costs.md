# Small requests cause unbounded work or memory

**Found by** a tester of tenants and guards, and the hints by a tester of the metadata service.

| Test, in `tests/bugs` | How it showed | Cause | Fix |
|---|---|---|---|
| `abandons_hang_metadata` | 18 frames stopped three servers for 8 s | Each Abandon moved 4,096 waiters to an heir | Waiters wait for a key, and stay. A shard wakes 256 keys' worth in a turn. |
| `renewals_depose_leader` | 22 shards failed over, and a server grew by 823 MiB | 16,000 tickets were signed for one frame | One held ticket for a claim |
| `hints_refuse_others` | Most of another tenant's restores were shed | 42,000 verdicts counted against everybody | Held answers count by token, and repeated hints are dropped |
| `half_headers_swell_node` | A node of 64 MiB took 650 | Nothing counted unfinished headers | They count against their token |

The first three share a cause: a frame was decided whole in one turn, and queues went by arrival. [Portions and turns](../turns-for-tokens.md) mend that (R17).
`every_request_is_bounded` asks a server which kinds of request a narrow token may make, and floods it with each.

**Cost.** A narrow token's long frame takes several turns. A repeat of a claim gets no answer while the ticket is held, so a writer that has just reconnected may ask once more.
A second hint of one kind about an object is dropped for 100 ms.

**TOUCH** was suspected too. Each key costs a server the same, and it is now within its token's turn. A client under a quota still touches the whole prompt after each publish.
