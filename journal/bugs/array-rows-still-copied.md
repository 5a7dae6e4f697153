# Rows of a flat array were still stored as altered copies

**How it showed.** A `numpy.char` array lost trailing zeros and spaces, and a flat big-endian one was stored with its bytes swapped.

**Found by** a tester of the clients.

**Cause.** The earlier fix went by the type of the element.

**Fix.** Any array of one dimension is refused as a batch, unless it holds objects.

**Test.** `tests/bugs/array_rows_still_copied.py`.

**Cost.** A flat array of numbers, one for each key, must be reshaped.
