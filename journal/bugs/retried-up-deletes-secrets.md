# A second `up` deleted secrets that the operator had put there since the first

**Found by** a tester of an earlier fix. After an `up` with a token had failed, the operator's own `token` and `tls/tls.key` were deleted, and an open pool started.

**Cause.** `up` went by which paths it had written, and not by what they hold now.

**Fix.** `pool.json` notes when each secret was written, and only a file that is unchanged since is removed. A digest lost, since it would let a reader of `pool.json` guess a weak token.
`up` also no longer changes the mode of a file to which `token` is a link.

**Test.** `tests/bugs/retried_up_deletes_secrets.py`. **Cost.** One more optional entry in `pool.json`.
