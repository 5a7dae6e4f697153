# The image of an empty node was never deleted

**Found by** a tester of the operator's tools.

**Cause.** A node without an SSD keeps its notebook in an image even if it is empty, but started the process that deletes the image only if it had replicas.

**Fix.** It starts it for either.

**Test.** `test_memory_that_nobody_comes_for_is_given_back[True]`.
