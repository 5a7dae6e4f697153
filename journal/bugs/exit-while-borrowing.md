# Python crashed at exit while a daemon thread handed tensors to a call

**How it showed.** 15 of 20 runs ended in a segmentation fault.

**Found by** the outside review of 3cd7f4d.

**Cause.** Python ends such a thread by unwinding it, when it next wants the GIL. Inside `__dlpack__`, that ran the module's destructors,
which dropped references with no interpreter.

**Fix.** The thread now sleeps until the exit wherever the module calls Python code, as it already did after a wait, and no reference is
dropped once the interpreter is shutting down.

**Test.** `tests/bugs/exit_while_borrowing.py`.

**Cost.** Nothing that is known.
