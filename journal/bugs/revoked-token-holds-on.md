# A revoked token stayed in force

A token that had taken all of a metadata server's descriptors was still served after its revocation, in 2 runs of 4. Found by the outside review of 3cd7f4d.

**Cause.** The server could not open its token file, and while a file cannot be read, what it last held stands.

**Fix.** Admitted callers get only the descriptors that are left after those for handshakes and a reserve for the server itself (`src/net/admission.cc`).
When they are all taken, the narrow token with the most connections loses its newest, so other tokens still get in. The pool's own is never refused.
Nodes admit their callers through the same code.

**Test.** `tests/bugs/one revoked_token_holds_on`, which showed the bug only at times, and `SeatsTest`.

**Cost.** Up to 5,120 descriptors are no longer open to narrow tokens. The packaged units allow 1,048,576.
