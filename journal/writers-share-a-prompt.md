# Writers share a prompt, and a missed publish goes among the restores

**The problem.** On slow links at half load, hits were 40% of an ideal 59. Nearly all that were lost were being written. One writer claimed a whole
popular prompt and sent it behind every restore, while dozens of other servers that had computed it waited for that writer.

**The design.** [`writers.pml`](../spec/writers.pml) models the claims.

1. A publish claims half a second of a link ahead, passes over what a rival has, and joins the rival's placement group. New claims go with a renewal or a
   publish, unless under half of the window is left. A run is at most a quarter of the window.
2. The leader marks a claim that is missed or waited for. Its writer moves its open flows into the restores' lines, and keeps what they have sent.

## Numbers

The small run at 50%, on slice 6, whose ideal is 59.3. Each is a single run on a shared machine, and ten points of hits or one limit of p99 can be noise.
Runs whose misses took over a second are left out.

| | Hits | p99 over the limit | Failed, of 960 | Packets |
|---|--:|--:|--:|--:|
| 0.6.0, as measured earlier | 39.5, 40.0 | 3.3, 3.8 | 0, 0 | 53, 51 |
| Step 1, with the wrong pace (below) | 44.0 | 4.3 | 1 | 56 |
| Both steps, with the wrong pace | 49.0, 52.8 | 2.8, 3.8 | 0, 0 | 54, 53 |
| Both steps | 55.2 | 4.6 | 3 | 52 |
| The same, with one beat and readers that feed readers | 55.9 | 2.9 | 0 | 45 |
| That, with half the head start | 53.7 | | 31 | 46 |

The timeouts with half the head start were all readers of one popular prompt, which waited on their own relays. Their cause is not known. Step 1 alone has no
sound run with the right pace. Nor has slice 5, or a run in which writers keep their own groups: all three were spoiled, with hits of 43.2, 45.2 (of 55.5) and 54.3.
So hits meet their bar on one slice, and the p99 and the packets do not meet theirs.

A lone publish on an uncapped link made 56.3 and 58.4 Gbit/s, against 58.2 and 58.6 for 0.6.0. With small chunks it made 35.2 and 39.6 against 40.9 and 39.4, and
later, on a busier machine, 30.8 and 30.9 against 31.7 and 29.8.

## What was tried, and wrong guesses

- **The client's own measure of its link.** A quarter of the publishes knew no rate 25 s into the run, and the others' ranged from a quarter of the truth to
  three times it. One writer that knows no rate claims everything. So the ticket carries the pool's median. A client's first publish claims all, and gives
  back the excess before it has sent a byte. The loopback has no rate, since its pace says only how busy the machine is.
- **The wrong pace.** The window also follows the call's own pace, for a writer that is faster than most. But a piece for its own node is through at once, so
  one writer in a crowd seemed three times as fast, and took nine tenths of the prompt. The pace now counts over at least half a second.
- **Offering everything again,** as the first trial did, throws away what has been sent. Telling a node only with the next offer fails too: the window is
  full, so no offer comes. Hence `NodeMessage.hastens`. An older node ignores it.
- **A fixed head start of 12 s** would put every wanted publish before every restore on a fast link. It is now three times the publish's length on a link, and
  counts from each offer, so that no restore waits for a long publish as a whole.
- **Narrow tokens.** Their restores take nothing of a node's inbound link but through relays. A wanted Put would take nine tenths of it from other tenants'
  Puts, and the tenant can miss its own keys. So it is wanted only on its own server's link, and among its own Puts. What that costs in hits is not measured.
- **Following the rival's group for good** would pile all that comes behind a new system prompt on eight nodes. Not following scatters a prompt over as many
  groups as it has writers. So a writer follows for three times the keys that it knows to be shared. A prompt can still lie in a second group, if its first
  writer stalls and one other goes on alone.
