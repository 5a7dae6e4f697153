# A server that downloaded its model as it started shared nothing

**How it showed.** Two servers with empty Hugging Face caches restored 0 of 1,030 tokens from each other, if the tokenizer was kept in Xet. Each logged that it had changed.

**Found by** a tester of the engines.

**Cause.** A new file was excused only if the name at the end of its links was its hash. A blob from Xet is a second link, into a store that names files by another hash.
So a warm cache with such a file also had another namespace than one without it.

**Fix.** The first link's name is compared. The contents are still hashed, so an edit still shows.

**No metric showed it.** A server that can share with no other used a namespace of its own, and counted ordinary misses. It now stays out of the pool, and counts its calls as `unshared`. So does one whose keys LMCache's adapter refuses, and SGLang after a change of weights.

**Tests.** `test_a_file_from_xet_counts_by_its_commit_too` in `tests/python/test_adapter_files.py`, and `test_a_server_that_can_share_with_no_other_stays_out_of_the_pool_and_counts_that` in `test_adapter_core.py`.

**Cost.** Such models start cold once. A server in doubt no longer restores its own state.
