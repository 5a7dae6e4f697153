# A Clear erased its own witnesses

**How it showed.** Six nodes had no SSD, and one was stopped before etcd's disk was copied. Every key was removed, the other five were stopped with SIGTERM, and the older disk was put back.
All six returned within 8 s. There was no hold, and the stopped node's 7 removed keys were read from then on. With 60 other objects in the pool, there was a hold.

**Cause.** A node wrote no image of its memory if that held no replica, and the notebook is in the image. A Clear of a pool's only namespace leaves every running node so.

**Fix.** A node with no SSD writes the image for the notebook alone. One with an SSD has the notebook there, and still writes nothing.

**The cost.** That image has a few kilobytes, and no process is left to delete it. It stays until the node's next start, `kvtarn release-memory` or a reboot.

**Test.** `tests/bugs/empty_node_drops_notebook.py`.
