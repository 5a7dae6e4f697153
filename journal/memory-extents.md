# Keeping a node's memory full

Objects of 4 to 40 MB come and go in no order, and a node should hold 95% of what it donates and never refuse a Put for want of
a hole. Mooncake Store's users report just that failure, so we did not wait to meet it.

## An object is a list of extents

We drove the allocator with 200,000 Puts of 4-40 MB, evicting the oldest when one did not fit, with three objects in ten
living up to four times as long. Fill is the mean after each Put of the second half.

| Node | One hole for each object, best fit | Extents, next hole in address order | **Extents, as few as can be** |
|---|---|---|---|
| 256 MiB | 81.9% | 95.0%, 7.4 extents an object | **95.0%, 2.6** (most 16) |
| 512 MiB | 84.6% | 97.4%, 16.2 | **97.4%, 4.0** (27) |
| 2 GiB | 88.9% | 97.9%, 44.2 | **97.9%, 7.4** (73) |
| 96 GiB | 96.7% | 98.4%, 11.5 | **98.4%, 1.9** (4) |

"As few as can be" takes the smallest hole that holds the rest, or else the largest. We expected it to clog the free list
with slivers. It does not: slivers merge as their neighbours leave. The model was a throw-away; the allocator is bf7a4bf. Fixed
pages would be simpler, but 2 MiB pages waste 5% of such objects and nearly all of a 64 KiB one, and small pages make long lists.

## Evicting ahead, but not far

A writer that finds no room waits for a round trip to a leader. Headroom hides that, but on a 256 MiB node one victim is 8% of
the memory. So a node evicts ahead toward 1/256 free (up to 1/64, to reach 4 MiB), and only if the victim would not take it past
twice that. Large nodes thus rarely make a writer wait, and small ones evict on demand, exactly what the waiting writers need.
It was 1/64 at first, which cost a point of hit rate: see [eviction-policy.md](eviction-policy.md).

Writers wait in strict order, or small ones would starve a large one, and for a claim term at most. A proposal that is declined
is set aside and the next goes at once. One that is not answered stops counting after 100 ms, and its leader gets no more until
it answers. Without that last rule, a leader's pause would end with the node emptied.

## One limit, not two

A record takes about 300 bytes, so a node full of one-byte objects would need far more for its tables than it donates. In place
of a second limit with an eviction of its own, space comes in granules large enough that the records always fit: 2 KiB on a
256 MiB node, and 16 KiB on 96 GB. A 256 MiB node that was full of one-byte objects and held 15,000 connections peaked at 338 MiB,
of the 392 allowed (`tests/cluster/test_node.py`).

## On real pools

Four nodes taking 2 to 4 GB/s, on a busy machine; the median fill. No Put was refused in any run.

```sh
kvtarn bench replay --nodes 4 --memory 512MiB --replicas 2 --clients 4 --load 16 --workload scan --seconds 14 --seed 1
```

| Each node | One replica | Two, placed by dice | Two, placed in turns |
|---|---|---|---|
| 256 MiB | 95.1% | 94.5% in one short run | **86.6%** |
| 512 MiB | 97.4% | 88.0% | 95.1% |
| 2 GB | 98.0% | 87.4%, still filling | 96.5% |

We had overlooked that replicas leave in pairs: a full node frees space on another that did not need it, and only placement can
fill that again. So with two replicas, a node that holds just a dozen objects misses 95%. In a toy model, choosing the node with
the most room (by its last heartbeat, and what the leader has placed and freed since) reached 95% there too. It is not built,
because it would give up the even striping and ages that turns bring to nodes of every size.
