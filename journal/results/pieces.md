# Pieces with parity: what was measured

A record of runs on the commits that led to release 0.3.0.

[pieces.md](../../docs/pieces.md) explains pieces, and [benchmarks.md](../../docs/benchmarks.md) the runs and their terms. Every run here is of real
processes on one machine, an AMD EPYC, with links made by `tc` and SSDs that are files in memory. No run read a wrong byte.

| Aim | Reached | |
|---|---|---|
| At most 1.3 bytes sent, held and demoted for each byte | 1.25. Puts that are refused half way add to what is sent: up to 1.42. | Met while no Put is refused |
| A hit rate within 2 points of an ideal LRU with 3/4 of the raw capacity, and within 5 on the largest tenth | On 8 nodes at 30% load: 1.4 and 1.9 at worst. At 50% load, or on 24 nodes: up to 6.5 and 12. | **Partly** |
| Under the write budget, two thirds of the hits by which one copy beats two | 0.54 to 0.65 | **Missed** |
| A node is killed: nothing lost, no restore fails, p99 within 1.25 times normal | Nothing lost or failed in 18 runs. The p99 was within that in 17. | Nearly |
| Of 100 long prompts, 85 outlive two deaths; with one copy, 65 outlive one | 95 to 97, and 82, at the median. None, if the dead nodes held the system prompt: up to 3 draws in 20. | Met in most draws |
| A pool at least 95% full | 95.3% to 97.5% on 8 nodes, and 94.6% on 24 | Nearly |

## Pieces, one copy and two

The standard run, at half load and an eighth of full size, at c9aa5b3. There is one seed. **The machine's 32 cores were busy with other
work,** so the waits and refusals are worse than on a quiet one. At this scale the smallest chunks get fewer than four pieces, so pieces
cost 1.29 bytes a byte and not 1.25. [The reports.](pieces/compare.jsonl)

```sh
./dev measure sweep run OUT --scale 0.125 --seeds 1 --traffic chat,agent,mix --cases 'budget.*|load-50(/.)?'
```

Each cell gives chat, agents and the mix.

| | One copy | Pieces | Two copies |
|---|---|---|---|
| Hit rate, % | 61.0, 84.6, 54.3 | 46.1, 69.6, 47.3 | 24.9, 22.0, 25.6 |
| Bytes that nodes received, for each byte stored | 1.00, 1.00, 1.00 | 1.38, 1.40, 1.29 | 2.13, 2.06, 2.04 |
| Puts refused, % | 0, 0, 0 | 3.7, 5.0, 0 | 11.3, 3.8, 1.1 |
| p99 over the link limit | 1.36, 1.48, 1.18 | 1.40, 1.52, 1.11 | 1.22, 1.10, 0.93 |
| Hit rate with 20 times the memory on SSD and the write budget, % | 49.8, 76.2, 45.1 | 40.7, 60.5, 38.6 | 30.0, 35.6, 26.9 |
| The share of one copy's lead over two that is recovered there | | 0.54, 0.61, 0.65 | |

Pieces hit about twice as much as two copies, and keep the same promise. Two copies are nearer their link limit, but they restore half as
much. Under the budget, two copies also had over 40% of their Puts refused, and pieces 3% to 13%.
[Two other designs](../pieces.md#the-options) were only modelled, and lost to pieces there.

## Hit rates with four pieces for every chunk

These runs are at a scale of 0.27, at which every chunk has four pieces. Each had a virtual machine of 8 cores to itself, so the links were
slowed to fit. That makes the 5 s timeout as tight as 2.5 s at full speed on 8 nodes, and 1.1 s on 24. One seed, at 941b9b5.
[The reports.](pieces/slow-links.jsonl)

```sh
kvtarn bench replay --scale 0.27 --seed 1 --workload W --load 30% --link 1.35 --poolfuls 8
kvtarn bench replay --scale 0.27 --seed 1 --workload W --load 30% --link 0.6 --poolfuls 6 --nodes 24 --memory 120MB --ssd 680MB
```

| Points above the ideal LRU with 3/4 of the raw capacity (largest tenth) | chat | agent | shared | scan | mix |
|---|--:|--:|--:|--:|--:|
| 8 nodes | +1.6 (+1.8) | −1.4 (−1.9) | −0.2 (−0.5) | +1.1 (0.0) | −1.3 (+0.1) |
| Puts refused | 24 | 167 | 0 | 0 | 0 |
| 24 nodes | +0.1 (−0.9) | **−6.5 (−7.9)** | −0.8 (−1.5) | +0.5 (0.0) | **−3.6** (−3.3) |
| Puts refused | 859 | 335 | 5 | 1,439 | 729 |

At half load and a scale of 0.125, on such machines, [18 runs](fleet/cases.jsonl) were 1.4 points under at the median. The worst was 5.9 under, and 12.4
on the largest tenth.

A refused chunk wastes all that follow it in its prompt, and on 8 nodes that is where [the points go](../pieces.md#wrong-guesses).
Whether it is the whole cause on 24 nodes is not known. At c9aa5b3, agents on 24 nodes were still 6.0 points under, with 156 Puts refused
and the pool 94.6% full. (The reports from 941b9b5 count only memory in their `fill`.) A pool of 16 nodes with no SSD was 96.6% full.

## A node is killed

In 18 runs of `./dev measure sweep run OUT --cases 'fault-(none|kill)' --scale 0.125`, each on a virtual machine of 8 cores, no restore
failed and nothing saved was missed. The other servers' p99 was at most 1.09 times its normal value. Counting the dead node's own server too, it was within
1.25 times in 17 runs, and 1.42 in one. [The reports](fleet/cases.jsonl) are from 0c33b04.

[`test_pieces.py`](../../tests/cluster/test_pieces.py) kills a second node after the repair, and
[a unit test](../../tests/unit/meta/leader_pieces_test.cc) holds repairs to their order and their number. The share of a link that repair
takes has not been measured by itself.

## Prompts that stay whole

32 nodes, and 100 prompts that grow to 256 chunks in 16 turns behind one system prompt of four chunks. The nodes that fail are drawn 20 times. At c9aa5b3, on
loopback, in memory. [The results.](pieces/prompts.jsonl)

| `./dev measure prompts` | Nodes that fail | Whole, at the median | Draws that left none | The least of the other draws |
|---|--:|--:|--:|--:|
| Chunks of 1 MiB, in pieces | 2 | 95 | 2 | 90 |
| `--chunk-bytes 4096`: two copies | 2 | 97 | 0 | 92 |
| `--chunk-bytes 4096 --no-prefix` | 2 | 97 | 0 | 92 |
| `--chunk-bytes 4096 --replicas 1 --deaths 1` | 1 | 82 | 3 | 78 |

A draw leaves no prompt whole when it takes a chunk of the system prompt. The other chunks are still there, and serve again as soon as one
request has published that chunk.

## Simulated seeds

```sh
./dev test sim --first 1 --seeds 1000000
```

Half of the seeds cut objects into pieces. A million of them, run shortly before release 0.2.0, had three failures. One was
[a lost object](../bugs/early.md#deadlocks), and two were a client that kept a stale rate for its link. Both bugs are fixed.
At bed8992, 100,000 seeds had one failure, which was [the checker's](../bugs/early.md#tests-and-benchmarks).
At 150762a, two of the first 400,000 failed, through [a bug in quotas](../bugs/early.md#saved-objects) that 71dbdd6 fixed.
At 71dbdd6, 999,999 of the million passed. The other, seed 758094, was [the checker's](../bugs/early.md#tests-and-benchmarks), and passes
since that was corrected. The whole million has not been run again.
