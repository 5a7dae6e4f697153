# One digest in many namespaces stalled the metadata servers

A tenant stored one digest in each of its 4,096 namespaces, and a few frames of lookups then had 263 shards fail over in 15 s. It was found by the outside review of 3cd7f4d.

**Cause.** The index hashed a key without its namespace, so all those records lay in one bucket.

**Fix.** It hashes the whole key, with a secret of the process (`base/key_hasher.h`).

**Test.** `tests/bugs/same_hash_stalls_metadata.py`. **Cost.** Not measured.
