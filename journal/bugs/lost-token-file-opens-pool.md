# A local pool whose token file had gone was started open

**How it showed.** After `down`, the loss of `DIR/token` and `up`, a caller with no token read the objects on its SSDs.

**Found by** the outside review of 3cd7f4d.

**Cause.** The file was the only record that the pool had a token.

**Fix.** pool.json says so too, and `up`, `restart` and `add` refuse until the file is back. For a pool.json of 0.2.0 it is inferred from
etcd's certificates, which does not work for a pool that also has TLS.

**Test.** `tests/bugs/lost_token_file_opens_pool.py`.

**Cost.** Nothing that is known.
