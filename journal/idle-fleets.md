# What a large pool costs when it does nothing, and when it rolls

## An idle node

With 1,800 real nodes on one machine, idle nodes took six cores. Each woke 42 times a second. These are six nodes with a token and no SSD, for 20 s, each run beside 7bf192d on the same busy cores.

| | Wakes a second | Share of 7bf192d's CPU |
|---|--:|--:|
| 7bf192d (0.30 to 0.32% of a core) | 42 | 1 |
| The logic's tick waits for the heartbeat after five quiet seconds (7aad461) | 21 | 0.74 |
| Handshakes are swept only while there are some, and the room for the memory image is measured every 2 s and on a probe (0188701) | 12 | 0.58 |

The second row also has the new data path's loops, and the thread that watches the room, which 7bf192d lacked. What is left is mostly twelve heartbeats a second. Fewer would find a dead node later, so we kept them.

Asking each part of the node for its next deadline would be exact. But a part that forgot one would stall for ever, where now it is late by a heartbeat at most.

## A roll

The restart gate rests on a fresh answer from every node. Each answer took two or more connections, and each node's stop hook asked again, so a roll made connections by the square of the nodes.

| Option | |
|---|---|
| Nodes put the evidence in their heartbeats | No connections at all. But the gate would no longer see that its own machine can reach each node. Not built. |
| **A roll keeps its connections, and a stop hook accepts the roll's yes for the nodes' part** | Two connections for each node, and a few to the metadata servers for each hook. Each rack still has every node probe its drives once. |
| A record in etcd in place of the leaves | Changes no count, and would stop a roll while etcd is down. Not built. |

## What limits 10,000 nodes

This is calculated. Heartbeats take 0.28 of a core on every metadata server at 1,800, so 1.6 cores at 10,000, however many servers there are. A roll of 500 racks makes five million probes, and each of its yeses needs all
nodes to be sound at once. Eight ranks on each server are 80,000 clients, which is more than the 65,536 connections of one token, and four times the 20,000 that a node keeps.

## With 1,800 real nodes

One run of `./dev measure nodes --seed=2 --seconds=5` at 4c48f9e, on 32 cores, lost nothing. An idle node took 0.18% of a core and an idle metadata server 40%, where [the first standard run](standard-runs.md) took 0.34% and 251%.
A call opened 1.7 connections, and 0.27 once the clients were warm. Rolling three racks with stop hooks took 7.7 s and 4,611 connections, of which 1,800 are made once.
