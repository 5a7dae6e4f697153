# What the pool supplies

*This has not shipped: it was [set aside](set-aside.md) after 0.4.0.*

**Problem.** A conversation that stayed on one vLLM server showed a hit rate of 88%, while the pool supplied none of its tokens. The engine looks up what it has itself, to keep it warm,
and each such lookup is a hit. Nothing showed the wait for a restore, which is the number that matters, nor that two deployments of one model shared nothing.

## Who counts

These were reasoned, and only the last was built.

| Design | |
|---|---|
| Leaders count the lookups that mean to read | No new message. But a restore that then fails counts, and there is no wait. |
| Nodes count the bytes that they send for each namespace | Heartbeats would grow with the namespaces, parity and moved reads count twice, and a node sees a part of a wait. |
| **Clients report** | Only they know both. They can lie, so the figures decide nothing, and are never added across tenants. |

## When a report travels

A frame costs a metadata server more than an item does, so a report joins a frame that is leaving anyway, at most once a second. It gets a frame of its own only after 5 s without a request,
or when the client closes. So 14,400 clients add at most 2,880 frames a second to the whole pool, and that only if each restores once in every 5 s and does nothing else.
1,800 nodes send each server 7,200 heartbeats a second. In the unit test, 1,000 restores in 10 s add one frame.

The first version let the client's routing see that frame. A report has no answer, so each one would have drawn a ping and a pong.

The shell writes the connection's namespace into the report. Looking the connection up in the logic would lose a closing client's last report, since a connection's end can overtake its frames.

## Bounds

A report adds to one histogram in a record that the server keeps anyway. A status lists 128 namespaces, so the metrics have at most 2,304 series for them. Tenants take turns for those places.
Ranking by bytes restored would let one tenant's lies push the others out. Names that come and go still make new series over time.

## Namespaces of one model

The adapters end a name with a digest of the settings. So the pool points out names that are in use at once, and differ only there. SGLang gave each stage of a pipeline such a name,
and now puts the stage in the readable part. LMCache's names say `any` for the model, so its servers are pointed out even if they are for different models.
Engines of two kinds never share, and are not pointed out.
