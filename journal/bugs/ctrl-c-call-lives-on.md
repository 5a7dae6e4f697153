# An interrupted call went on using its buffers

**How it showed.** After a `KeyboardInterrupt`, 9 of 85 restores wrote to their buffers later, and 3 of 100 publishes stored what the caller
wrote next, under the old keys.

**Found by** the outside review of 3cd7f4d.

**Cause.** A blocking call was a start followed by a wait, and only the wait cancelled on an exception. One raised in between left the call
to be cancelled when it was dropped, and the traceback kept it.

**Fix.** Every call now begins inside a `try`, whose first step on the way out is the native cancel. That holds for blocking calls, `start_`
methods and coroutines.

**Test.** `test_an_interrupt_at_any_point_of_a_call_returns_its_buffer` raises at every point at which a signal's handler can run.
`tests/bugs/ctrl_c_call_lives_on.py` uses real signals.

**Cost.** Nothing that is known.
