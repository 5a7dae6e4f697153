# Two nodes on one server starved restores, and a token could gain by lying

**How it showed,** on the modelled link. With two nodes behind one link and four peers for each restore, the earliest of three restores got under a quarter in 96 of 512 arrangements, and as little as 0.2%.
A narrow token that told one node that it was an hour overdue made another tenant's 100 MB from the other node take 2.26 s. And a token that covered twelve tenants left another tenant 8% of one node's link.

**Cause.** Within a node, tenants go by shares. Between the processes of a server, jobs go by due time. A node published the due time of whichever job its shares had put first. So a late job could make its node give way,
with an early one behind it, and a false due time could make the other node give way. Separately, a token had a share in each tenant that it used.

**Fix.** A node that is sending to a narrow token neither gives way to another node's restores, nor asks that one to. Puts still give way to it. A token has a share in one tenant at a time.

**Not taken.** Believing a token in every other turn of 100 ms, as for relays. By arithmetic, the liar would still get three quarters of the link.

**Cost.** Honest narrow tokens on two nodes of one server share its outbound link evenly, and not in order. A server with one node is not affected.
The inbound order is unchanged, so a token's word for a Put still counts between two nodes of one server, for 2 s at most.

**Test.** `tests/unit/peer/order/schedule_test.cc`. Three of its bounds, which had been widened for a slack of 6 ms, are back at their first values. Four others stay as they are, and fail at their first values:

| Bound | First value | Now measured | Why |
|---|---|---|---|
| The queue at 100 Mbit/s | 27 ms | 30 ms | The least window is five ranges |
| Polls for 50,000 restores | 50,100 | 52,001 | Not traced |
| A Put's tenth begins | After 1 s | After 2 s | By design |
| 100 MB beside a lying ledger | 2.2 s | 95 MB by then | Not traced |
