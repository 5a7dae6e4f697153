# Watching a pool without disturbing it

The HTTP port is open to anyone who can reach it, and a failed health check gets a server restarted. So a caller that is
slow, or one of thousands, must neither delay a probe nor reach the loop that serves the pool. All figures are from a busy
32-core virtual machine, over loopback.

## Who owns the sockets

cpp-httplib's server gives each connection one thread of a fixed pool for as long as it lasts. I opened connections that
send half a request line, and then timed `/healthz`:

| Half-open connections | cpp-httplib 0.11.4 as it comes | Ours |
|---|---|---|
| 0 | 8 ms | 10 ms |
| 64 | 9.8 s | 7 ms |
| 10,000 | not tried | 7 ms |

More threads only raise the number that it takes. So one coroutine loop reads each request's head, within limits on size,
time and number, and the library only parses and formats text. At the limit the oldest connection goes, not the newest:
refusing new ones would let idle connections shut out probes again. `tests/cluster/test_http.py` repeats this with garbage.

That library was cpp-httplib at first. Its parser can be reached only through a protected method, whose signature had changed by
Debian 13, where kvtarn then did not compile. Boost.Beast's parser is a public interface, and needs no shared library.

## How numbers leave the logic

prometheus-cpp's registry would put atomics and locks into code that the simulator replays, and would keep a second set of
counters beside those of `kvtarn status`. Instead the logic counts in plain integers, a scrape takes the ordinary status
in one turn of the loop, and the library serialises that. A histogram is 29 integers with the same bounds everywhere, so
nodes can send theirs in heartbeats and the page can add them up.

A status costs more with more nodes, so the rate of taking one is bounded. A cache would do that, but a script that puts
and then scrapes would see old numbers. Instead callers share the next reply that is begun after they asked, and each path
rests between replies. With 1,800 stand-in nodes (`kvtarn bench meta --objects 300000 --nodes 1800 --lookups 10000 --puts 1000`),
`/metrics` took 7 to 8 ms, of which 5 ms is our own polling, and the page's 288 kB of JSON took 37 to 62 ms, on threads of its own.

The page keeps its history in the browser. History on the server would fill the plots at once, but every server would then
survey the pool for ever, for a page that is seldom open.

## What surprised me

- I took "ready" to imply that a restarted metadata server's index holds every record, and the test found none. A backup
  applies a batch only when a later one says that it is committed, so in an idle pool a small snapshot waits in the log's
  tail. That is safe, since a new leader applies its whole tail; but `kvtarn_meta_records` lags.
- Among stand-in nodes, which have no data port, `kvtarn status` called all 1,800 absent and listed each. An operator behind
  a firewall would have been told the same. It now tells "absent" from "not answering this machine", and lists 40.
- The case "nothing fires" first passed while no alert could fire at all: `promtool` 2.42 needs each test's `interval`.
