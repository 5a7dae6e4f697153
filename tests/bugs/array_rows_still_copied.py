"""A publish from a numpy.char array, or from a flat big-endian array, stores other bytes than the array's.

    array_rows_still_copied [big-endian] [control]

The binding iterates over the array. A chararray then gives plain `bytes` without trailing zeros and white
space, which the check for arrays of strings lets pass, and a flat array gives scalars in the machine's order.
Passes if the call raises, or each key holds its row. In `control` the same memory is given as rows of uint8.
"""

import sys

import numpy
from lib import new_pool
from verdict import verdict

client = new_pool(nodes=2).client()
state = numpy.ones((8, 8 if "big-endian" in sys.argv else 4096), numpy.uint8)
state[4:, -1] = [0, 0, ord(" "), ord("\n")]
if "big-endian" in sys.argv:
    rows = numpy.frombuffer(state, ">u8")
else:
    rows = numpy.char.asarray(numpy.frombuffer(state, "S4096"))
assert rows.tobytes() == state.tobytes()
keys = [f"key-{row}" for row in range(8)]
try:
    results = client.publish(keys, state if "control" in sys.argv else rows)
except (TypeError, ValueError) as error:
    verdict(False, f"refused as misuse: {error}")
assert {result.value for result in results} == {"stored"}
wrong = sum(client.get(key) != row.tobytes() for key, row in zip(keys, state, strict=True))
verdict(wrong > 0, f"{wrong} of 8 stored keys differ from their rows")
