# Probes, reads and dead connections kept a client's calls from sound nodes

**Found by** a tester of the clients, but for the last row, which showed while the first was being fixed.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `probes_take_every_connection` | With four connections and one rack cut off, 9 of 37 restores from another rack timed out. | Four probes held every place, for 1.5 s each. | Probes have their own line, and a quarter of the places. |
| `reads_keep_every_connection` | With one connection and overlapping restores, 2 of 3 Puts were refused. | A waiting write held up only other writes, so the node that was being read never fell idle. | A kind of transfer of which none is under way holds up all the others. |
| `stale_connections_tried_in_turn` | After a firewall had forgotten its connections, a client's next call failed. | Each of eight idle connections to a node was found silent in turn. | One that is found silent retires the idle ones that have not been heard since. |
| `probes_take_every_connection control` | Once the key had become hot, every third restore timed out after 0.4 s. | A relay was preferred to the holder, even on a node that the client knew to be out of reach. | Such a relay comes last, as such a holder does. |

The scripts are in `tests/bugs`.

**Cost.** With a limit of one connection, a probe still takes the only place in its turn. Without that, a node would be avoided for good.
