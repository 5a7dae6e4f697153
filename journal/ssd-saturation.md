# When the SSD cannot keep up

With seven eighths of a pool on one virtual disk, `kvtarn bench replay --memory 250MB --ssd 1750MB` at 100 Gbit/s had a p99 of
3.2 s and two thirds of its Puts refused. [ssd.md](../docs/ssd.md#when-the-disk-cannot-keep-up) has the rule that we ended with,
and [the results](results/ssd.md) the figures on a real disk.

## Where the time went

It was two queues, and neither had a bound in time. Every Put into a full memory waited for a demotion, so the pool took Puts at
the disk's write rate. The rest waited in their clients and were refused seconds later, which is the worst choice: the newest
chunks were dropped to keep the coldest. And reads shared the disk evenly, so all restores slowed together and none gave up.

## The experiments

a19a6f6 has every design, switched by `KVTARN_TRIAL`, and an emulated drive, because the real one was shared with other work: first
in, first out, 110 MB/s for each node, with writes costing half as much again. Four nodes of 62 MB and 438 MB played 16 s of
generated traffic at 12.5 Gbit/s, with chunks a quarter of the usual size. That is three to four times what the drives can write.
One run each, on four cores of a very busy machine: p99 varies by a third between like runs, so only large differences count.
It is the time to any answer, `answer_ms`. Refused Puts were 52% to 76% before, and none in any other row.

| p99 in ms; byte hit rate | shared | agent | mix |
|---|---|---|---|
| No SSD | 83; 20.4% | 33; 0.2% | 40; 5.6% |
| Before | over 1% failed; 18.9% | over 1% failed; 21.7% | 2,846; 22.6% |
| Skipping demotions alone (`shed=0`) | 2,297; 30.8% | 1,403; 15.5% | |
| And turning restores away | 633; 27.2% | 1,123; 14.7% | 593; 18.6% |
| The same, without reads first (`first=0`): **chosen** | 669; 26.9% | 745; 11.2% | |
| The same as the fourth, not promoting (`promote=0`) | 619; 24.0% | 744; 13.7% | |
| The same as the fourth, skipping at random (`likely=0`) | 561; 24.2% | 822; 10.6% | |

- **Skipping cures the Puts and not the restores.** Turning those away halves p99 or better, for up to 4 points of hit rate.
- **The pool is still slower than its memory alone**, by a lot: a miss is answered at once, and the time to compute
  it is not in these figures. But its waits are bounded, its Puts are taken, and it hits more.
- **Reads first** gave changes of tier a fifth of the drive's queue while clients read. We expected most from it, and it shortened
  p99 in only one of five pairs of runs, by 5%. It did gain up to 3.5 points of hit rate. Not enough for a layer in the I/O path.
  Writes are few at the disk anyway, and one that is late is now skipped.
- **Not promoting** was a wrong guess too. A hot chunk that stays on SSD is read from it again and again, and its Puts hear `exists`.
- **Heads and what has been read** beat skipping at random by 3 to 4 points, with a third fewer bytes written, as
  [under a write budget](ssd-admission.md). The same function decides both.

With chunks of 64 to 640 KB, p99 went from 1,920 to 1,044 ms, refusals from 76% to none, and the hit rate from 16.7% to 11.3%.
Sharing one disk read among a chunk's readers was not built; promotion does that, later.

## Two first tries that failed

A chunk is read in several ranges, so at first one that anybody was reading was never refused. A hot chunk always is being read:
with promotion off, 147 restores timed out. Now only the first eight ranges are let through.

The first bound was on the queue alone, and a long restore passed it chunk after chunk. Counting the restore's age changed nothing
at first, since a client asked for 32 MiB of chunks at once, all at age zero. It now asks a disk for 2 MiB or one chunk at a time.

## Telling a burst from saturation

One writer that fills a pool keeps the disk busy for as long as it goes on, and must lose nothing. So neither the time that Puts
have waited nor the disk's use can be the test. The difference is whether others are queueing. A node cannot always see that: a
client holds its calls back when its writes are slow, and each node may then see a single Put. So a write says whether it has a
queue behind it.

A restore that is turned away says `overloaded`, not `miss`. The key is there, and a miss of it would need a reason that no
promise gives. The benchmark's number counts that as infinite, which is why the rule waits for a long queue before it begins.
