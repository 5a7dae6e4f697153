"""A publish from a NumPy array of fixed-width bytes stores each row without its trailing zeros.

The binding iterates over the array, and NumPy then gives a trimmed copy of each row, and not its memory.
Eight rows of 4,096 bytes are published as dtype S4096, and four of them end in a zero byte. Passes if the
call raises, or each key holds its row. In `control` the same memory is given as rows of uint8.
"""

import sys

import numpy
from lib import new_pool
from verdict import verdict

client = new_pool(nodes=2).client()
state = numpy.ones((8, 4096), numpy.uint8)
state[4:, -1] = 0
keys = [f"key-{row}" for row in range(8)]
try:
    results = client.publish(keys, state if "control" in sys.argv else numpy.frombuffer(state, "S4096"))
except (TypeError, ValueError) as error:
    verdict(False, f"refused as misuse: {error}")
assert {result.value for result in results} == {"stored"}
wrong = sum(client.get(key) != row.tobytes() for key, row in zip(keys, state, strict=True))
stopped_by = client.restore(keys, numpy.empty_like(state)).stopped_by
verdict(wrong > 0, f"{wrong} of 8 stored keys differ from their rows; a restore is stopped by {stopped_by}")
