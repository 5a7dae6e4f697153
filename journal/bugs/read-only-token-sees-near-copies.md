# A read-only token could read and forge others' near copies

An outside check of 0.6.0 saw it in the code, and SECURITY.md was changed to admit it. A tester of the clients then found another client's object, of another namespace, in the mappings of a process that had asked for no key.

**Cause.** All holders of a token shared one writable region, and tokens with equal rights are the same token.

**Fix.** A client whose token may only read gets a region to itself, which is freed when it leaves. Its ranks share through buffers of their own, which only the same user can join. Only the node changed.

| Option | Why not |
|---|---|
| A region for each user | Engines in different containers are often all root, and across user namespaces the node cannot tell users apart. |
| A read-only mapping | Clients fill the slots, and everybody could still read them. |
| No near copies for such tokens | As safe, but slower. |

**Cost.** Such a client's copies end with it, no other process can prefetch into them, and a node serves eight such clients.
Holders of one token that may write still share a region. They can forge any object of theirs in the pool anyway, but can also read the region without knowing its keys.

**Test.** `test_a_client_that_may_only_read_shares_its_region_with_nobody`.
