# An exception from a signal's handler could leave coroutines waiting for ever

**How it showed.** After one such exception, 27 and 117 of 200 gets never returned.

**Found by** a tester of the fixes to the client.

**Cause.** The calls that had ended were drained and then woken, and those in between were lost.

**Fix.** They are woken first, and the descriptor stays readable until then. An exception that is raised inside asyncio's own scheduling can
still lose a task, as it can any other.

**Test.** `tests/bugs/async_wake_interrupted.py`, and `test_an_interrupt_at_any_point_of_a_call_returns_its_buffer`.

**Cost.** Nothing that is known.
