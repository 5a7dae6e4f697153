# The janitor ignored `memory-dir`

**Found by** a tester of the operator's tools, as `janitor_ignores_memory_dir`.

**How it showed.** With `memory-dir` among the chart's `node.settings`, an image that no node came for was never deleted.

**Cause and fix.** The janitor watched only the chart's own folder. It now takes that setting. It still sees only `/dev/shm`, since an image elsewhere takes no memory.

A tester of that fix found `janitor_forgets_old_folder`: after a change of `memory-dir`, the old janitor left its folder to a successor that did not watch it. So each folder has a lock of its own.

**Test.** `test_the_janitor_watches_the_folder_that_the_nodes_are_given`.

**What that left.** The next tester found that the old janitor tidies its folder only once, 70 s after it is replaced. Nodes that the roll reaches later leave their images there for good, as `tests/bugs/late_roll_leaks_old_folder.py` shows.
Janitors could note their folders in one place, and watch them all. That was not built.

**Later.** A janitor that ends with no successor now goes on tidying while its machine's node answers, for two hours at most. That was for [stop hooks that wait](../closing-a-pool.md), and it mends this too.
So after a change of `memory-dir` the old janitors linger, and the roll begins only when its ten minutes' wait for them is over. A node that it reaches after about an hour still leaves its image.
