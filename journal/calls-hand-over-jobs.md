# Calls hand the mover whole jobs, and the simulator runs the real endpoint

## The problem

A restore took turns on the link itself, a step at a time, and shed itself. Publishes, repairs and relays each had other rules. With [one window](one-window.md) in the endpoint, all of that was
a second scheduler on top of the first. And each wake of a call walked all its chunks several times, so a prompt of 2,000 chunks cost its length squared.

## The calls

- **A backlog with two marks** (`client/backlog.h`). A call fills it to twice the low mark and then waits, so that small pieces can share a transfer. Handing over a whole prompt at once would fix every
  piece's node before any had shown itself late. That was not tried.
- **An agenda** (`client/agenda.h`) names the keys that changed or whose timer is due. Only the renewal of leases, and a failure, still walk them all.
- **Transfers are watched by the clock,** twice in a leeway, and not at each wake.
- **Lateness counts only time that is the node's,** which the mover now knows. The verdict "waiting" went, since no caller told it from "on time". A range that has not begun leaves a node
  as soon as another range there is late, or else each would find that out in turn.
- **Given up:** a restore that had begun used to stop early, as `overloaded`, at a chunk that could not arrive in time. It now reads on until its deadline, and returns the leading chunks with `timeout`.

These were not timed apart from the new data path, without which they cannot run.

## What was measured

Only reduced shapes, once each, on a busy machine. The standard `faults` and `crowd` were not run. Old is dc91797, and new is cecd521.

| Seed 2 | Cores | Old | New |
|---|---|--:|--:|
| `bench replay --scale=0.04 --load=55% --seconds=24`, a node paused: others' p99, ms | 4 | 621 | 408 |
| Puts refused | | 0 | 1.9% |
| The same, short of cores: p99 | 2 | 2,240 | 500 |
| Puts refused | | 12% | 54% |
| A node's link at a tenth: p99 | 2 | 8 restores failed | 1,046 |
| Puts refused | | 29% | 77% |
| `bench fanout --wide --nodes=32 --readers=144 --other-reads=32`: readers that failed | 2 | 95 | 0 |

Refused Puts mean fewer hits, and so less to restore. The rows on two cores flatter the new p99.

**Publishes were slower than before where cores were short.** On four cores with no fault, the median took 1,831 and 876 ms, against 598. The first guess was that a publish offered too much, and filled the
nodes with reservations. With a least backlog of 1 MiB for 32, it took 1,628, so that was wrong. With twelve ranges for two as the least background window, it took 344, and the
mean wait for a restore was 1.74 times a perfect link's, against 1.65 and 1.33. So late wake-ups probably leave that small window idle. The window was not changed on these few runs.

## The simulator

It had a transfer protocol of its own, so no seed had ever run a node's scheduling. It now runs the real `Endpoint` at both ends, over sockets that cut the stream anywhere.
Lent memory is read when the far process takes it, and a caller overwrites its buffers as soon as a call ends. 300 seeds took 21 s of CPU, against 16.

- A writer on a slow path took its node for dead while one long frame was on its way. Bytes that move now count as news.
- A reader of tiny objects stayed with a hung drive although the parity was at hand. Its link looked so slow that the leeway outlasted the wait for a dead node. The leeway is now bounded.
- The prober never repeated an empty report, so one that it had overtaken left a sound node named as unreachable.
- Capped seeds failed at first, because a trial's sample was hundreds of times as large as their objects. Caps are now drawn only where the sample shrinks too.
- Seeds no longer left an SSD behind its Puts, so a scenario does.
