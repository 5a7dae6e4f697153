# Being seen by routers

Shipped in 0.6.0. A buyer's router saw only `GPU` in vLLM's KV events, could probe only from Python or C++, and could not warm the server to which it moved a conversation.
[The manual](../docs/routers.md) describes what we built. An option below that has no number was judged by reading.

## How an engine learns what is near

| Option | Verdict |
|---|---|
| Announce what the connector saved or loaded | It never hears of a removal. The node drops copies for other clients' sake, and when it shrinks. |
| The keeper tells its ranks of each removal | A new stream of notes, a queue for each paused rank, and a way to catch up after an overflow. |
| Probe the pool for all that was announced | It does not know what is near. And 1,800 servers with 2,500 chunks each would send 4.5 M probes a second. |
| **Poll the region's table of hints** | Shipped. The scheduler's client maps it already, and a dead node empties it. |

The table had one place for each key. By calculation, the oldest of 20,000 slots had lost 7% of their marks. That cost a second lookup then, but would now cut a prefix of 100 chunks at about the fourteenth.
A key may now take any of 32 neighbouring places.

A near copy is of no use once the pool has lost its object, so each server also probes 64 chunks a second. That is 115,000 keys a second for 1,800 servers, a tenth of the target's reads. Near copies usually go long before their objects, so this is for Removes, Clears and deaths.

vLLM calls `take_events` only after a step. A conversation's last save ends after its last step, so an idle server would never have announced the very prompt for which a router should come back. A thread publishes instead.
Its first version probed every chunk of each waiting prompt ten times a second. On a server with no node every prompt waits for ten seconds, so it now asks for one key of each.

The medium is `CPU`, since llm-d gives an unknown one no weight and Dynamo drops it. `STORAGE` for the whole pool was left out: it is the same on every server, and nothing could withdraw it.
vLLM builds each event itself, on a copy of its block pool, so salts and adapters need no second version. The test compares every block with vLLM's own event for it.

## Who fetches for a prefetch

The keeper [does not fetch](near-copies-in-the-client.md), so some client on that server must.

| Option | Verdict |
|---|---|
| A client inside the node | It would need each token's rights. That is the design that we had just removed. |
| Through the pool: a leader tells the node, and its keeper a rank of that namespace | The neatest call, `prefetch(keys, node)`, with no port and no token in the clear. But it adds a message on three hops, a choice of rank, and rights for one token to spend another's region. It also works only while an engine is attached. |
| An endpoint in each connector | Three of them, on the engines' own Python threads. |
| **The HTTP server that probes need anyway, run on that server** | Shipped. A server is named by its address. The price is one more process, and that the client's own `prefetch` cannot name another server. |

The read is an ordinary restore that stops before the delivery, and at the first chunk with no slot. A whole restore into scratch buffers needed no change at all, but would unpack every byte, and needs memory for the whole prompt.
The later restore verifies what it takes under its own lookup, as it does whoever filled a slot, so [the model](../spec/sharing.pml) is unchanged. The simulator's seeds now include such prefetches.

HTTP on the metadata servers would have needed a second copy of the rules about rights, and a client inside each. Here the caller's token is tried on the pool, and only the keys that it found are fetched.

## Measured

`./dev measure moved`: 128 MiB, three turns each in alternation, on two cores of a busy machine. The link needs 537 ms.

| The prefetch comes | Behind `tc tbf` at 2 Gbit/s, ms | Behind a node's `--max-rate 250MB` |
|---|--:|--:|
| Never | 620, 623, 604 | 634, 605, 631 |
| With the turn | 622, 608, 606 | 638, 612, 629 |
| 250 ms before it | 346, 350, 353 | 387, 349, 385 |
| 1 s before it | 14, 13, 20 | 12, 21, 12 |

So a turn gains about its whole lead, and a late prefetch costs nothing. The 80 ms beyond the link's time were spent waiting for the keeper, by the restores' own reports, while the region was still growing.
The server's node had free memory. Nothing was measured in a full pool, where a prefetch has only what near copies have earned.
