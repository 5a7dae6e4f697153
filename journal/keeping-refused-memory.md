# When a memory image is loaded, and when it is deleted

**The problem.** A node [deleted every image that it refused](bugs/refused-memory-deleted.md). But whether a start is a mistake shows only when a metadata server
lets the node in and names its pool. The options below were weighed by reading, and only the last was built.

| Option | Why it lost |
|---|---|
| Exit if the image is refused | A forged image, or a pool's first token, would keep the node down until somebody came. It also does nothing for a wrong address. |
| Always load once the pool is known | In an upgrade the nodes start first. All their loading would move to after the metadata servers' start, and lengthen the outage. |
| Keep a refused image after the node has joined its pool | It would then be stale. A later start would also have two images of one pool to merge. |
| Load a lone, trusted image at once, and put it back if the pool is another. Let any other wait for the pool. | Chosen. A plain restart does what it did. |

A node with no token does not load a signed image early, since it could only write it back unsigned.

The default folder's name has the node's address, because nodes of different pools may share a name. It stays so, since earlier releases wrote there.
A node looks into its namesakes' folders without locking them, and takes only an image of its own name and pool.
