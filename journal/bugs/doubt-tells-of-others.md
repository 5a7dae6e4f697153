# A claim in doubt told of another tenant's namespaces

A tenant learned which names another's namespaces had, and when they were cleared. It was found by the outside review of 3cd7f4d.

**Cause.** `Claim.in_doubt` holds a key on which no right is checked, and the claim was refused unless its generation was that of that key's namespace.

**Fix.** The leader ignores that key, and uses the claim's own.

**Test.** `tests/bugs/doubt_tells_of_others.py`. **Cost.** None.
