# Two wrong assumptions about the software around the pool

Both were found by reading, and neither was seen to happen.

**The chart's janitor deleted kept memory after an hour,** even if the nodes' `keep-memory` was longer. A tester of the operator's tools found it.
The janitor now takes that setting. `test_the_janitor_keeps_memory_for_as_long_as_the_node_would` checks the rendered chart; no cluster was run.

**TLS could end a process with SIGILL,** where the kernel has turned AVX-512 off and the processor still lists it. A review of outside assumptions found that the cipher library asks only the processor.
The compiler's own check, which asks both, now comes first. It has no test, since it takes such a kernel.
