# One lookup for a chunk, and hits that went unused

vLLM's connector asked for every object that any hit could need: each head of each group of each chunk. The workers then asked again for those that they loaded.

Lookups for each chunk of a prompt of 15, counted by the metadata servers, with eight KV heads:

| | Miss | Hit in the engine's cache | Restore | Objects restored |
|---|--:|--:|--:|--:|
| Llama, every object | 8 | 8 | 16 | 8 |
| Llama, one object | 1 | 1 | 9 | 8 |
| Gemma 3, every object | 48 | 48 | 66.7 | 18.7 |
| Gemma 3, one object | 1 | 1 | 19.7 | 18.7 |

One object now stands for its chunk. A wrong guess is a failed load, which the engine already survives. For the chunks in the last window, the window is asked for in place of
full attention, since it is never saved without that. So a miss and a whole hit take one round trip. A hit that ends at an earlier checkpoint takes two or three.

## What it costs

A lookup also keeps an object warm. A conversation that stays on one server hits in that server's cache, and only its lookups tell the pool that it is alive.

We kept a prompt of 15 chunks of eight objects in a real pool that other writes kept full, and looked it up once in each turn, for three or more times as long as an unused object stayed.
These chunks were still whole (one run):

| Asked for in each turn | An unused object stays 17 turns | It stays 4 turns |
|---|--:|--:|
| Every object | 15 | 15 |
| Always the same one | 0 | 0 |
| One at random | 0 | 0 |
| Each in turn (chosen) | 15 | 0 |

Our first version drew at random, and we expected that to do. It does not: one object in 120 that is overlooked for long enough spoils all that follows it.

The second column is a real loss. A conversation that outlasts the pool's memory on one server, with fewer than eight turns in that time, is recomputed when it moves. A conversation that moves more often
is read, which warms all of it. [A later change](engines-late-and-warm.md) mended it.

## What the client lacks

A restore still looks one object of each chunk up twice. The scheduler must know the hit's length before it gives the request blocks, and a worker in another process cannot use that answer.
Either of these would remove the extra lookup: a lookup whose answer can be handed to `restore`, or a call that counts a run's cached keys for the price of one.

## A request that waits

A lookup began on arrival, and its answer stood however long the request then waited.

| Option | Verdict |
|---|---|
| Ask only when the scheduler does | Every request then waits for a round trip, and those of a burst no longer overlap. |
| Keep asking for the head of the queue | No wait. But eight requests every 0.1 s on 1,800 busy servers are 144,000 lookups a second. |
| When the scheduler asks, and the answer is over 0.1 s old, ask for the one chunk that ended the hit | Chosen. It costs one lookup, and the rest only if that hits. |

vLLM passes over a request whose connector has no answer yet. If every check could do that, new requests would starve an old one whenever the pool was slow. So only the first check can.
All the lookups of one step share its 3 ms of patience.

## Beside other connectors

`MultiConnector` takes the first connector that has any hit, so 256 tokens in host memory hid 3,840 in the pool. vLLM 0.36 compares them under `range_aware`, but 0.32 cannot, and an operator must know to ask.
So the connector replaces that one method with one that takes the longest. Continuing another connector's hit would spare the pool the part that host memory has. It was not built.

## Servers with the same state

The all2all backend only moves tokens between experts, and speculation from n-grams keeps no state, so neither separates servers any more. On a CPU the first could be run only with a dense model.

The model's path still does by default. Two fine-tunes of one model have the same configuration, and a `revision` may be just a date, so the path is often all that tells them apart.
With `"harmless": ["model"]` the served name stands for it.
