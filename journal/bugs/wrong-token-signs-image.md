# A node signed its memory with a token that its pool never had

**How it showed.** A wrong token was written to a running node's file, and the node was restarted. With the right token put back, 10 of 10 objects were gone.

**Found by** a tester who tried to break the latest fixes.

**Cause.** A running node follows its file, and signed with whatever that held at the stop.

**Fix.** `ImageSigners` remembers the last eight tokens that the node presented. If one has left the file, the stopping node greets the metadata servers.
If none takes a present token, and one refuses them all but takes an earlier token, that token alone signs.

Signing with the old and the new tokens together lost: any signer can recover the image's key, so a leaked or foreign token could forge an image that the right one accepts.
Signing with the token that was last let in lost too: a node that stops just after a real change would lose its memory.

**Test.** `tests/bugs/wrong_token_signs_image.py`. `withdrawn_token_signs_image.py` guards the other side.

**Cost.** After a change of token, a stop takes up to 6 s longer if the metadata servers are silent. The node then signs with its file's tokens, right or wrong.
A node that goes straight to a new token, and stops before any metadata server has it, now loses its memory once they drop the old one. It cannot tell that from a mistake.
