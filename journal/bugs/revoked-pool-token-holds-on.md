# The pool's token could outlive its replacement

Whoever had the pool's token could take all of a server's descriptors, and was still served after the token had been replaced. A tester of
[the fix for narrow tokens](revoked-token-holds-on.md) found it.

**Cause.** That fix never refused the pool's own token, so the server could not open its token file.

**Fix.** A server that follows a token file refuses the pool's token too, once no narrow token is left to make way. A server with a fixed token, or none, has nothing to read, and refuses nobody.
A holder of the pool's token can also pose as a server, and have a real one dial many addresses. Those descriptors are not counted, and no test tries that.

**Tests.** `tests/bugs/revoked_pool_token_holds_on.py`, and `APoolTokenThatCanBeReplacedLeavesTheServerItsOwnDescriptors`.

**Cost.** Up to 5,120 descriptors, or half of a low limit, are no longer open to the pool's token. Servers raise their limit to the hard one, and the packaged units allow 1,048,576.
