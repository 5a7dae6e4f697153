# After a kill, the Puts of `bench meta` waited for seconds, and some timed out

**How it showed.** The command below gave a longest wait of "inf" in 4 kills of 6, against 0 of 4 at 9484a8c. It looked as if the fixes since then had made calls fail.

```sh
kvtarn bench meta --nodes 1800 --objects 3000000 --plain-keys --seconds 3 --fault kill --fault kill
```

**Found by** a measurement of what those fixes cost.

**Cause.** The benchmark was at fault, at both commits. The long waits came 4 to 12 s after the kill, while shards were handed to the server that had returned.
In one run with a Put of 2.7 s, the survivor that was watched shed nothing in that time.

1. A leader that hands a shard over grants no new claim, and waits up to 1 s for the live ones to end.
2. A stand-in client wrote no chunk until every claim of its batch was granted. So one closed shard left its claims in other shards idle, and not renewed.
3. Those made the next handover last its whole second, which held up more batches. Their claims lapsed, and they started over.

A real client writes each chunk as soon as that is granted (`client/publish_call.cc`).

**Fix.** A stand-in waits for the rest of a batch's claims for only 0.1 s. The rates and timeouts are as they were, and the servers are unchanged. The benchmark now also says which calls failed in a fault.

**Test.** `StandInClientsTest.AClaimThatIsLateHoldsUpNoOtherOfItsCall`.

## Figures

All are from idle 32-core AMD EPYC virtual machines, with the builds taking turns. Both builds had the same stand-ins. Runs with the earlier stand-in had two kills, and the others three.

| Stand-in | Servers | Longest Put in each kill, s | Calls that failed | Recovered in, s | Lookup p99 before the kills, ms |
|---|---|---|---|---|---|
| Earlier | 9484a8c | 3.3, 2.4, 1.9, 2.1, 2.2, 2.1 | 7 engines' lookups, in one kill | 10.5 to 13.0 | 12.2, 16.7, 12.7 |
| Earlier | 0c0b2663 | 2.1, 2.7, 1.9, over 5, 4.6, 2.7 | 1 batch of Puts timed out | 10.1 to 15.7 | 18.4, 14.5, 14.3 |
| Mended | 9484a8c | 0.86, 0.89, 0.58, 0.52, 0.48, 0.95 | none | 8.3 to 12.0 | 11.7, 7.0 |
| Mended | 0c0b2663 | **1.07**, 0.86, 0.91, 0.52, 0.57, 0.49, 0.49, 0.86, 0.49 | none | 8.9 to 11.4 | 9.6, 13.7, 10.4 |

The first runs did not record which calls failed. Their 4 kills of 6, their p99 of up to 33 ms and their recovery of up to 29 s did not recur.
In two pairs of profiles at a sixth of the load, on a busy machine, the newer servers had about 5% more samples in their own code, spread over many functions.
One of the older build's runs fell behind, so that figure is rough.

## Still open

Just after a takeover the two survivors are behind. The one that was watched shed up to 3,500 frames. A claim that is shed several times backs off, which is the likely cause of the 1.07 s.
An engine's lookup, which has 0.5 s, can time out then too, as seven did at 9484a8c. `tests/bugs/one failover_at_full_load` looks for both, by hand.

| Tried, and dropped | Result |
|---|---|
| 0.8 ms of each turn, in place of 0.3, for any queue that is 10 ms behind | Two kills of nine had a Put over 1 s, and the longest lookup was 0.49 s. |
| The least snapshot parts while a server is overwhelmed | One kill, with the earlier stand-in: 1.07 s, but recovery took 20 s. |
| Parts of 128 items | Likewise: 0.95 s, and 32 s. |
| No handover until the copies are made, with the first change and either other | Likewise: 1.4 and 2.1 s. The long waits moved with the handovers, which showed their cause. |
