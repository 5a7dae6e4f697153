# The chart's example engine could read and forge a node's memory image

**How it showed.** With that engine's rights, another tenant's state was read out of a restarting node's image, and a forged object was
added and served. Any user could also keep a node from starting, by making its `--memory-dir` first.

**Found by** the outside review of 3cd7f4d.

**Cause.** The engine ran as root with the machine's `/dev/shm`, which it needed only for the link files, and the image had checksums that
anybody can compute.

**Fix.** The engine gets a folder with the link files alone, and images are [signed](../warm-restart.md#who-wrote-the-image). A node whose
folder is taken uses a spare one.

**Test.** `tests/bugs/kept_memory.py`, `test_memory_images.py`, and `test_the_example_engine_has_no_way_to_a_nodes_memory_or_ssd`.

**Cost.** The image's format has a signature. A Deployment that was copied from the chart must be changed. A node that restarts with none of the tokens that it stopped with loses its memory.
