# The stop hook asked about the wrong server

**How it showed.** With `KVTARN_NAME`, the hook exited with 2 or said yes for another node, and up to 11 of 40 objects could not be read. It also ignored the file's `token-file`.

**Found by** a tester of the operator's tools.

**Cause.** `--may-restart-config` had its own reader, which took a few keys from the file alone.

**Fix.** It declares the server's own options, and fills them by the server's own code (`ReadSettings`).

**Cost.** None.

**Test.** `tests/bugs/hook_ignores_variables.py`.
