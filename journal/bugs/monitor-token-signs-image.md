# Kept memory depended on a guess at the right token

**How it showed.** The monitoring token was put in a running node's file, and the node was stopped. With the right token back, 10 of 10 objects were gone.
So they were if a node went straight to a new token, and stopped before any metadata server had it. And by reading, a leaked token could forge an image that it had signed beside a sound one.

**Found by** a tester of [an earlier fix](wrong-token-signs-image.md).

**Cause.** All signers shared the key of the replicas' tags, and whoever has a GMAC key can make other bytes with the same tag. So a doubtful token could not be allowed to sign.
The stopping node therefore asked the pool which token was right, and the answer says little about the next start.

**Fix.** Each signer has its own key and tags. A signature is then of use only to a successor that has that very token, so the node signs with every pool token that it has had, and asks nobody (R7).
A successor that lacks one of the signers leaves the image alone until it joins its pool, so a start with a wrong token strips no signature. A narrow token neither signs nor vouches.

**Option that lost.** One SHA-256 for each replica would serve all signers, but is several times slower than GMAC in the usual case of one.

**Tests.** `tests/bugs/monitor_token_signs_image.py`, `NoSignerLearnsTheKeyOfAnother` and `ANarrowTokenVouchesForNothing`.
`withdrawn_token_signs_image.py` demanded the second loss. It now demands the objects, and its case `unseen` shows that a withdrawn token's signature is worth nothing.

**Cost.** A stop takes one pass of GMAC over the memory for each token. The table has a new field, and the same format: 0.4.0 loads it if it presents the first signer.

**Limits.** An image that 0.4.0 signed with two tokens still has one key. A node that never saw the new token has only the old one's signature, and that must not count.
