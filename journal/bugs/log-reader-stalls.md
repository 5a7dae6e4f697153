# A stalled reader of the log hung every server and client

**How it showed.** With standard error on a full pipe, metadata servers stopped at the next node's arrival, and a client's call outlasted its deadline for good.

**Cause.** The thread that logged also wrote, under the log's mutex.

**Fix.** Lines go to a bounded queue, which a thread of its own writes. The last words of a failed check or command go the same way, so that a dying server does die.

| Not chosen | Why |
|---|---|
| `O_NONBLOCK` | It is shared with every process that has the pipe, the engine among them. |
| `poll`, then write | It races between processes, and a file on a hung disk is always ready. It is used only where no thread can be had. |
| spdlog's asynchronous logger | Its thread is joined at exit, which hangs there, and is missing in a forked child. |

**What the first fix broke.** The fault pool `memory` reported two saved keys that missed for no logged reason, just after their leader was killed (seed 127275889391997). That leader's log ended 2 ms before the kill, among
evictions, so the likely cause is that their lines were still queued. The checker is right to want every eviction on record, so a debug log that goes to a file is written at once, as before.

**What the second fix broke.** The log's own thread blocks signals, and those that serve do not. So SIGXFSZ killed a metadata server whose debug log reached `ulimit -f`. Only nodes ignored that signal; now every server does.

**Tests.** `tests/cluster/test_stalled_log.py` and `test_debug_log.py`.

**Cost.** A thread is started for each burst of lines. A process that is killed may lose the lines of its last moment.
