# A client that was still choosing its pool never learnt a name's new addresses

**How it showed.** Three metadata servers shared a name, and all stopped. The first returned with a wrong `--etcd`, and a new client rightly refused it.
The other two returned at new addresses. Newer clients read from them, but that one never did.

**Found by** a tester of [the fix that counts a name's addresses](one-name-leads-to-neighbour.md).

**Cause.** A caller learns a name's addresses only when it dials the name. The connection to the stranger stayed open, so the client dialled the old two for ever.

**Fix.** When a caller dials one of a name's addresses over 5 s after the lookup, the shell hangs up on the name. The caller dials it again, and so learns the new ones.

A lookup on a timer lost, without a trial: the shell would have had to know whether its actor is still choosing.

**Cost.** One more connection every 5 s, for a caller that has no pool and cannot reach one of the addresses.

**Test.** `tests/bugs/moved_name_strands_client.py`.
