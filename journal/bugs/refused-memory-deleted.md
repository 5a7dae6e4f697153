# A node deleted kept memory that it could not use just now

**How it showed.** One start with a wrong token, no token, a wrong name, another pool's address or a new port emptied a node. So did `chown -R` or `chmod -R` on
its folder (40 of 40 objects), and the upgrade from 7bf192d with a byte order mark or eight comments in the token file (20 of 20). A fleet shares its settings, so parity was no help.

**Found by** a tester of the operator's tools, the check of the promises, and a trial of situations from public bug reports.

**Cause.** An image must not be loaded after its node has served without it. So every start emptied the table first, and judged it afterwards. It also judged by too much:
the files' change times, their modes, and only today's reading of the token file.

**Fix.** An image becomes stale when its node joins *that pool*, and not when a process starts. `MemoryKeeper` holds the join back until it has loaded or deleted that pool's
images, and leaves all others. [The design](../keeping-refused-memory.md) has the options. A part is known by its inode and its birth. A signature makes modes irrelevant.
An image of 7bf192d is also tried with the mark before each token. A comment is no secret, so an image that only comments have signed counts as unsigned, and is good for the first rebuild alone.

**Test.** `tests/bugs/mistake_drops_memory.py`, `chown_discards_memory.py`, `tests/formats/test_odd_token_files.py` (for `upgrade_token_drops_memory`), and `test_an_image_that_was_refused_is_gone_once_its_node_has_served_the_pool`.

**Cost.** A node that moves to another pool or name on purpose leaves its image for up to `--keep-memory`. If the machine cannot hold both, the node exits until that is released.
Memory is still lost if the metadata servers get the new token too, with no overlap: the node then joins, and cannot tell its image from a forgery.

**That last case is a true limit.** In one history the node wrote its image and signed it with the old token. In another, somebody who stole the old token wrote the same files with bytes of their own,
and the token was replaced for that reason. The node that starts has only the new token, and nothing else of its predecessor's that the thief could not have written. So it loads both images or neither,
and to load the second is a wrong answer. `docs/security.md` replaces a token with an overlap, which keeps the memory, and `docs/restarts.md` says what happens without one. SSDs are not affected.
