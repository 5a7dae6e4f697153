# Explaining one request

Shipped in 0.6.0. A buyer had one request restore nothing, and another take 921 ms in place of 350, and could explain neither. [The pool's totals](restores-reported.md) are for namespaces, and not for requests.

## How time is divided

A restore looks up, reads from many nodes, and copies, all at once.

| Option | Verdict |
|---|---|
| Add up each transfer's own time | The parts exceed the whole, and a transfer that waits behind a slow one looks slow too. |
| Note when each phase ends | Phases overlap, so they hide each other. |
| Sample the transfers' progress | The restore's watch does so already, but too seldom for a short restore, and each look takes the mover's lock. |
| **Charge each moment to what the first unfinished chunk waits for** | Shipped. The parts add up, and the simulator checks that for every restore. |

Time among transfers goes to the next one that ends. While all nodes are sound, they end in turn and share it. A slow one ends last, alone, and gets the tail. So does one that is given up.
The part before a transfer's first pull is the queue, for which the mover notes one time. A node is named even when all were equal, since any threshold would be a guess.

It reads no clock of its own, and takes no lock. These are the medians of five alternating runs from Python, against the commit before it, on two busy cores:

| A restore of | Before, µs | After | CPU before, µs | After |
|---|--:|--:|--:|--:|
| 4 KiB | 1,115 | 1,088 | 223 | 221 |
| 64 × 128 KiB | 3,907 | 3,937 | 2,519 | 2,551 |

Runs of one build differ by a tenth.

## The line

It is on by default, since the request that needs explaining has already happened. A load makes two calls at a time, and the second one's queue is the first one's read, so their overlap counts only for the first.
SGLang gives a backend the request's id, but not its end, so it has a line for each call. LMCache gives neither.

## `plan`

It varied only the number of nodes. On the public conversation trace, 8 nodes of 96 GB and 2 TB hit 26.9%, and it took several runs by hand to see why. It now tries each by itself:
32.1% with twice the memory, 29.9% with twice the SSD, and 38.8% with no write budget. The whole command takes 0.5 s.

A trace is recorded by vLLM's scheduler, which sees whole prompts. The pool sees only keys, and not which belong together. Times are dates, so `sort` joins the servers' files.
