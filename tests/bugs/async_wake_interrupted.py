"""A signal handler's exception can leave an AsyncClient's calls waiting for ever, whatever their timeout.

_Watcher._wake drains the ended calls and then wakes their coroutines. An exception in between loses the rest
for good: asyncio logs it, or hands a KeyboardInterrupt to a caller who may run the loop again. Here an
alarm's handler raises, but only inside that callback, so nothing else is disturbed. With `control` it never
raises. Passes if every get with a timeout of 1 s has ended after 5 s.
"""

import asyncio
import signal
import sys

import kvtarn
from lib import new_pool
from verdict import verdict

pool, raised = new_pool(nodes=2), 0


def alarm(_, frame):
    global raised
    if not frame.f_code.co_filename.startswith(
        kvtarn.__path__[0]
    ):  # asyncio's own code does not outlive such an exception.
        return
    while frame is not None and "control" not in sys.argv:
        if frame.f_code.co_name == "_wake":
            raised += 1
            raise TimeoutError
        frame = frame.f_back


async def main():
    client = kvtarn.AsyncClient(pool.address, timeout=1)
    asyncio.get_running_loop().set_exception_handler(lambda *_: None)
    for _ in range(100):
        tasks = [asyncio.create_task(client.get(f"k{n}")) for n in range(200)]
        if stuck := (await asyncio.wait(tasks, timeout=5))[1]:
            break
    verdict(
        stuck,
        f"after {raised} exceptions, {len(stuck)} of 200 gets with a timeout of 1 s had not ended in 5 s",
    )


signal.signal(signal.SIGALRM, alarm)
signal.setitimer(signal.ITIMER_REAL, 0.0005, 0.0005)
asyncio.run(main())
