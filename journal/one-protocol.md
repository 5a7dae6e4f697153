# A pool speaks one protocol

*This still holds for servers. Since 0.6.0, clients have [a protocol of their own](clients-protocol.md).*

**The problem.** [The earlier rule](upgrades.md) had each release run beside the one before. Keeping it for 0.2.0 took a negotiation, eight version
gates, a second way to probe drives, and a login that named no server and so could be passed on. Several of the known losses of data could only
happen in a mixed pool or after a rollback. The tests' own raw driver still used that old login, so no raw test exercised the present one.

| Option | Gains | Costs |
|---|---|---|
| Keep a range of protocols | No outage in any upgrade. | Every redesign of metadata or transfers needs both ways, and tests of their mixtures. |
| **One protocol; stop and start across a change** | None of that code. | Reads miss meanwhile. A local pool of 7bf192d, with three metadata servers and four nodes, was healthy under protocol 6 after 14 s on a busy machine, with 40 of 40 objects. That is one run. Under systemd or Kubernetes the stop hooks add up to two minutes. |
| A second pool beside the first | No outage. | Twice the memory, and a cold cache. Not tried. |

**The order is: stop the metadata servers, restart the nodes, start the metadata servers.** Stopping everything first would race the 120 s after
which the old program deletes kept memory. Restarting the nodes under the old metadata servers would let those confirm Removes that no node hears.

**A client of another protocol gets results, and no exception.** Every engine meets this state in an ordinary upgrade, and it ends by itself. The
caller decides by the `version` in the Welcome, so this also works against servers that are already installed.

**A refusal at the handshake is not enough.** Two metadata servers that cannot talk still share etcd, and each would take the other's shards. An old
`kvtarn roll`, or a StatefulSet, starts just such a server. So a metadata server first greets those that etcd lists, and exits if one has another protocol.
It misses an old server that is silent for that half second. The chart also has a hook that tries the new image before Helm changes anything. A
protocol number in the chart's values was the other option, and lost because the image's tag can be set apart from the chart.

**`meta.stopped` is a setting, and the chart does not act on the hook's finding by itself,** since an outage should be asked for.

**The check of replayed logins was passing for the wrong login.** It recorded the old one through a relay, which the present login refuses for another
reason. Now the server advertises the relay, so that only its fresh challenge stands in the way, and the recorded logins are the real program's.
The mutant `login_has_no_challenge` shows that it can fail.

**Lost with the upgrade suite:** the comparison of the messages with the last release's. Nothing checks that a change which needs a new number gets one.
