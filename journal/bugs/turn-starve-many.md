# Several tokens together could sit on all of a node's turns, or on all of an SSD's places

**How it showed.** Two tenants took a third's restores from tens of milliseconds to seconds, and three had all its Puts refused. Tokens could do the same
within their own tenant. Eight tokens that took no answers had another's restores from SSD end as `overloaded`.

**Found by** a tester of the fixes for tenants.

**Cause.** Each [earlier](turn-starve.md) [fix](ssd-buffer-hog-unread.md) gave a tenant or a token a share, and enough shares are the whole.
Nothing told one who holds a turn from one who uses it.

**Fix, for the link.** Tokens are sorted into lanes by how long they have held turns for each byte moved, and each lane has its own turns (`peer/link_queue.h`).
The record fades only while the token holds turns, so resting does not clear it. The lanes are drawn by a rate that no peer can lower, since sitters decide what
an otherwise idle link measures. A turn that ends in a hang-up counts as having moved nothing. Slow lanes are left out of what the node tells the other
processes of its server.

**Fix, for the SSD.** Only half of the places may wait for narrow tokens' readers. A further read copies its 512 KiB and gives its place up, and the copy counts
against its own token alone (`node/ssd/read_places.h`). A read that has no bytes yet leaves the line while its connection is sending earlier answers.

| Way that lost, on paper | Why |
|---|---|
| A turn for every token, whoever else has one | A hundred honest tenants would have a hundred open, and one turn is too few for a restore. |
| Equal shares for all tokens | Each sitter would still have its share, and under overload every restore would begin and none end. |
| Put slow tokens last | An honest reader behind a slow link would starve. In a lane of its own it waits less than before. |
| Hang up on a reader that keeps a buffer | The node cannot tell it from an honest slow one. |

**What is left.** Tenants that really move a third of what the link can carry are in the first lane, where a false due time still counts.
[docs/security.md](../../docs/security.md#what-is-not-bounded) says so.

**Tests.** `tests/bugs/turn_starve.py` with `tenants`, `tokens` and `crowd`, `put_turn_starve.py tenants`, and `ssd_buffer_hog_unread.py` with `crowd` and `tokens`.
`NoNumberOfTokensThatSitOnTheirTurnsHoldsUpOneThatUsesIts`, `NoNumberOfTokensWhoseReadersTakeNothingKeepsOutAnother` and their neighbours count turns and places.

**Cost.** Each lane in use has up to eight turns open, so tenants of very different speeds make a longer queue in the network, and are not in one order.
On an uncapped link under about 3 Gbit/s, a new token passes the others for its first turns. Beyond 16 narrow reads that are being sent from one drive, bytes are copied
once more and are not read ahead. Speed was not measured.
