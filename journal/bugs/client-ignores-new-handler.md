# A client's threads passed over the program's own new-handler

**How it showed.** A program under `RLIMIT_AS` had a handler that could free 512 MiB. Its lookups failed, and then one hung.

**Found by** a tester of the fix for a client with no memory, which caused it.

**Cause.** On the client's threads, the new handler drew on the reserve or waited, and never asked the earlier one.

**Fix.** The earlier handler is asked first. The reserve is used only if there is none, or it throws. A handler that replaces itself then took the library's away, as the next tester found,
so the library now puts its own back, and notes the successor.

**Tests.** `tests/bugs/client_ignores_new_handler.py` and `one_shot_new_handler.py`.

**Cost.** A handler that aborts does so on the client's threads too, as it did before.
