# A full file system failed its SSD at the first start after an upgrade

A node whose file system was full lost 60 of 60 objects on its SSD. A tester of [another fix](drive-changes-node.md) found it,
before any release had it.

**Cause.** That fix writes the node's name into the folder. It did so first of all, and took a lack of space for a failed drive.

**Fix.** The name is written after the segments have given back what they can, and a failure is only logged.

**Test.** `tests/bugs/full_drive_fails_upgrade.py`, also with `crash`.

**Cost.** Until a start finds room for the name, only the leader's check guards against that folder changing nodes.
