# Many large calls at once ended long after their timeout

**How it showed.** Beside 128 lookups of 16,384 keys, a call with a timeout of 1 s took 18 s.

**Found by** the outside review of 3cd7f4d.

**Cause.** Calls, and the keys of each, were bounded, but not the keys in all. One turn of the client's thread may send a request for each.

**Fix.** A client takes 131,072 keys at a time. A call beyond that, or beyond 4,096 calls, is turned away as overloaded before any work is
done for it.

**Test.** `tests/bugs/big_batches_end_late.py`.

**Cost.** A caller with more keys than that in flight is now refused, where it used to be served late.
