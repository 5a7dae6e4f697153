# A token file that hung kept every call from ending

**How it showed.** With the file's `open` held up for 15 s, a call with a timeout of 1 s took 15 s.

**Found by** the outside review of 3cd7f4d.

**Cause.** The thread that keeps the deadlines read the file, twice a second and before each transfer. The same went for the certificates.

**Fix.** After the first reading, a client reads both on other threads. A new connection waits up to 100 ms for that, and a transfer not at
all.

**Test.** `tests/bugs/token_file_blocks_calls.py`.

**Cost.** A short-lived thread for each new connection of a client with such files, and up to ten a second besides. Transfers notice a new
token a tenth of a second later. Not measured.
