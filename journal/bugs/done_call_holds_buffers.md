# A Python call that was done still held its buffers

**Found by** a tester of the clients. After `call.done()` was true, closing the mmap that a restore had filled raised `BufferError`.

**Cause.** Only `result()` and `cancel()` released the buffers. The client's thread cannot, since it never takes the GIL.

**Fix.** A `done()` that is true releases them too, and so does `Completions.drain()`. It costs nothing.

**Test.** `tests/bugs/done_call_holds_buffers.py`.
