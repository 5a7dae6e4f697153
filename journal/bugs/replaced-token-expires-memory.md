# A node whose token had been replaced lost its kept memory while it waited for its pool

**How it showed.** The token was replaced. Later the node restarted, and the metadata servers stayed away for longer than `--keep-memory`. 10 of 10 objects were gone.

**Found by** a tester of [the fix that caused it](monitor-token-signs-image.md).

**Cause.** The withdrawn token had signed too. A node that lacks a signer leaves its image alone until the pool answers.
[The load just before expiry](started-node-loses-image.md) passed over such an image.

**Fix.** That load now takes any image that the node can load at all (R7). It strips a signature only from an image that was about to be worthless.

**Option that lost.** To load it at once. A start and a stop with a wrong token would then strip the right token's signature.

**Cost.** None. The limits of that load remain: only the newest image is taken, and a node that is paused through its last 3 s loses it.

**Test.** `tests/bugs/replaced_token_expires_memory.py`.
