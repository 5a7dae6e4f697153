# Credentials

## The problem

A replica's id travels in every lookup answer, and payload goes straight from client to node. So checking callers at the
metadata servers alone would protect nothing, and each of 1,800 nodes has to judge a caller with no round trip and no list to
keep in step. TLS would give the plumbing for that, but it more than doubles the cost of a byte (below), and most pools will
not turn it on. So the credentials had to work without it.

## What was built

- **Narrow tokens are derived:** the secret is an HMAC of the scope under the pool's token. Any server can recompute it, and
  nobody can widen it. A list in etcd would allow revoking one token, but nodes do not talk to etcd. The price is that
  revocation is all or nothing.
- **A challenge and response each way,** once for each connection. The caller proves first, so that a stranger gets no HMAC to
  guess against. Frames are not signed: signing the small ones while payload stays open would stop no forgery of chunks, and
  signing payload costs what TLS does.
- **Requests are screened in the shells,** against a list of what is allowed, so a new kind of message is closed by default.
- **TLS authenticates servers only,** and the token's proof covers the session (RFC 9266). Client certificates would have been
  a second way to say what tokens already say. Because of the binding, a node's stolen certificate cannot be used to pass on
  somebody's login.
- **OpenSSL writes to a buffer and not to the socket,** so that up to 256 KiB of records leave in one system call, a read never
  has to wait for room to write, and no SIGPIPE reaches a host application. Kernel TLS, which might bring lending back, was
  not tried.
- **A local pool with a token locks its etcd** with certificates. Leaving it open and saying so was the first plan. But on
  loopback a token's only use is against the machine's other users, and they could have made themselves the leader.

## The attack

The tests were written from a reading of the code, and run against `2bf84f8` before
anything was fixed. The handshake and the scopes held: every wrong, altered and replayed token, and every request out of
scope, failed. Seven of 26 tests found holes around them (`bugs.md`), and an eighth could not run, as clients had no way to take
a new token without a restart. They are `tests/cluster/test_credentials.py`, `test_secrets.py` and `test_hostile_peers.py`;
the fixes are `118981f` and `05a3e0b`.

Rotation under load took two tries. The first guess at its refused Puts was that revocation cut pooled connections in
mid-write, so clients now leave old connections as soon as their token changes. That is sound, but 5 of 12 runs still failed.
The cause was that the *nodes'* connections were cut too, and a leader places nothing on a node between the end of its
connection and its next heartbeat. Any reset of all connections would have done the same. A leader now says WAIT for three
heartbeats before it refuses; 21 of 21 runs then passed.

## What it costs

Commit `05a3e0b`, on a 32-core virtual machine with 21 to 31 cores busy with other work. So the waits mean little, and the
CPU figures are good to about 10%. Seeds 11, 12 and 13; a star marks a run that the benchmark itself called invalid.

```
kvtarn bench replay --nodes 4 --memory 1GB --clients 8 --load 20 --seconds 12 --seed N [FLAGS]
```

| FLAGS | CPU-s/GB | Of that, the nodes | p99 ms |
|---|---|---|---|
| none | 0.64, 0.70, 0.75 | 0.24, 0.26, 0.30 | 47, 53, 80 |
| `--token T` | 0.81, 0.70*, 0.77 | 0.29, 0.27*, 0.30 | 50, 114*, 70 |
| `--token T --narrow-token` | 0.95, 0.93*, 0.93 | 0.43, 0.46*, 0.47 | 86, 174*, 216 |
| That, with a trial that lends and always replaces the pages | 0.71, 0.90*, 0.82 | 0.32, 0.42*, 0.36 | 109, 118*, 133 |
| `--token T --tls` | 1.47, 2.28*, 1.76 | 0.70, 1.07*, 0.85 | 155, 233*, 303 |

The aim was that authentication cost under 3% of the p99. The pool's token adds no work for each byte or request, but these
runs are too noisy to show 3%. **A narrow token misses the aim:** it costs about a third more CPU, not for the checks but
because nodes copy to it what they would otherwise lend (`moving-bytes.md`).

The trial lent pages to narrow tokens too, and treated every such loan as never returned, so that the replica's pages were
replaced when it was freed. It won back perhaps half of the CPU and nothing certain in the p99. It was dropped, because it
breaks up the arena's huge pages for good, and lets a tenant pin memory beyond the node's allowance. Lending only to peers on
other machines was rejected on paper: a node cannot tell a container on its own machine from one of those, and a peer that
sends its receipt early and holds back its acknowledgements would be sent the pages' later contents.
