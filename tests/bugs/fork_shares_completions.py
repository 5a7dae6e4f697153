"""A forked child that drains the `Completions` which it inherited takes its parent's wake-up, and the parent
waits for ever.

The descriptor is one eventfd for both, and is written only when a process's own list goes from empty to one.
So once the child has read it, the parent is not told of that call, nor of any later one. In the control the
child does not drain.
Passes if the parent's descriptor is readable, whatever the child's `drain` returns or raises.
"""

import os
import select
import time

import kvtarn
from lib import new_pool
from verdict import verdict

client = new_pool(nodes=2).client()


def parent_is_woken(child_drains):
    completions = kvtarn.Completions()
    client.start_lookup(["key"], completions=completions).result()
    time.sleep(0.5)  # The parent has other work, and is not yet back in its loop.
    if (child := os.fork()) == 0:
        try:
            if child_drains:
                completions.drain()
        finally:
            os._exit(0)
    os.waitpid(child, 0)
    client.start_lookup(["key"], completions=completions).result()
    return bool(select.select([completions], [], [], 5)[0])


assert parent_is_woken(child_drains=False)
woken = parent_is_woken(child_drains=True)
verdict(
    not woken, f"with two ended calls to drain, the parent's descriptor is {'' if woken else 'not '}readable"
)
