# A token that made up tenants held all the claims of a shard

With a token for `team-*`, 33 tenants held all 65,536, and most of another's prompts could not be stored. A tester of [the first fix](claim-hog.md) found it.

**Cause.** Claims were shared out by the tenant in the namespace's name, which such a token chooses.

**Fix.** They are counted by token too. The server's shell marks each claim with it, whatever the writer put there.

**Tests.** `tests/bugs/claim_hog_tenants.py`, and `leader_tenants_test.cc`.

**Cost.** A shard may hold 98,304 claims, where it was 65,536. One token that a whole fleet shares gets 32,768 in each shard. At 15,000 Puts a second, that is two minutes' worth.
