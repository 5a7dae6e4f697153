# A drive that changed nodes put two pieces on one

Two nodes restarted with a folder swapped. The pool was healthy, and one node's death lost 31 of 200 objects. The outside review
of 3cd7f4d found it.

**Cause.** A replica that the index already listed moved to whichever node offered it, without the check that every other offer
gets.

**Fix.** A folder names the node that last used it, and a node refuses to start with those of two nodes. That loses nothing. For
what this cannot see, such as folders of 0.2.0, the leader drops a listed piece if the same inventory has offered another piece of
the object, and repairs it elsewhere.

**Test.** `tests/bugs/drive_changes_node.py`, and with `unnamed` for the leader's part.

**Cost.** The folder has a new file, which 0.2.0 ignores. One node's drive cannot be added to another's with its contents. Where
the leader has to drop a piece, an object that was already short of one is lost.
