# Saves that are under way, prompts that are never read, and the adapters' keys

Each figure here is one run, with the preset `check`, on three busy cores.

## A prompt that only hits in its own server

[Asking for one object of a chunk](engines-lookups.md#what-it-costs) let a seldom used prompt leave the pool. A hit that is not read now asks for all of a chunk's objects, if that was last done over 30 s ago.

We kept 15 chunks of eight objects in a real pool that turned over in four turns, for 14 turns. The 30 s were scaled down to one turn.

| Asked for | Chunks still whole |
|---|--:|
| Nothing | 0 |
| One object in turn | 0 |
| That, and all of them now and then (chosen) | 15 |

A busy prompt still costs one lookup for a chunk. A conversation whose turns are over 30 s apart costs nine for Llama 3, which no request waits for. The interval is a guess: it need only be short beside the minutes or
hours for which a pool keeps an object. Leaving this to runs would not do, since the ranks of a server save their heads in different calls, and so in different runs.

## Waiting for a save

vLLM must know a hit's length before a load begins, so `restore(wait=)` alone gains nothing. A lookup now says which of its misses are being written.

| Option | Verdict |
|---|---|
| Count those chunks as a hit, and let the restore wait | It overlaps the load with the save. But a long prompt is claimed a part at a time, so the hit would end early, and a writer that dies costs a failed load. Not built. |
| Hold the request, and ask again while chunks are being written | Chosen. It waits no longer than loading them would save, so at worst it doubles their cost. |

The workers' restores wait too, since the object that stood for a chunk may be published before the others.

A prefill server without `wait_for_saves` handed prompts of two chunks to an old and a new decoder in turn. These were whole:

| Link | Old decoder | New decoder |
|---|--:|--:|
| Loopback | 20 of 20 | 20 of 20 |
| 200 Mbit/s | 1 of 20 | 20 of 20 |

`wait_for_saves` stays, since a decoder can still ask before the first claim. That was not seen here, and was not tried with several ranks or on a GPU.

SGLang and LMCache do not wait. Their interfaces do not say what computing would cost, and SGLang's lookups share one thread.

## Grouping SGLang's and LMCache's keys

A grouped key depends on the page that begins its group, so each call must know the pages before its own. SGLang gives those under `hicache_storage_pass_prefix_keys`. Its contract says that they and the call's
keys are one chain. But after a lookup it may drop the head of a hit and leave the prefix as it was, so a load takes the names that its lookup used.

LMCache never says where a batch begins, and a store begins in mid-prompt. Guessing from earlier lookups would give two servers different keys for one chunk. So only one chunk's objects, for all ranks and
layer groups, are grouped.

## Keys for a router

Calling vLLM's own hashing would make a router install vLLM. `VllmKeys` repeats those few lines instead, and a server logs its description only if its own hashes of a sample agree.

## The ninth lookup stays

A restore of Llama 3 still costs nine lookups for a chunk's eight objects. Asking only for the last chunk of each group would make that about 8.1, by calculation. But nearly every hit would take a second round trip,
most chunks would go without a lease until their load, and a hole would be found only by a failed load. We judged a tenth of the lookups not worth that, and did not build it.
