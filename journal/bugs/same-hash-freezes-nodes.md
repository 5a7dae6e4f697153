# Keys that shared a hash froze every node

A tenant stored small objects whose keys shared their first word, and one frame of Removes then froze every node for 74 s. It was found by the outside review of 3cd7f4d.

**Cause.** A node filed its replicas under `Key::high`, which the caller chooses, and walked all that shared it for each removed key.

**Fix.** It files them under a hash of the whole key, with a secret of the process (`base/key_hasher.h`).

**Test.** `tests/bugs/same_hash_freezes_nodes.py`. **Cost.** Two multiplications for each replica that is added or dropped; not measured.
