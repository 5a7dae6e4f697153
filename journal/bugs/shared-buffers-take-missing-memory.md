# The shared buffers took memory that was not there

**How it showed.** A keeper touches all its buffers within seconds, even if it restores nothing, and it did not ask whether there was room. The default is 1 GiB, and the adapters turn sharing on
by themselves. So in a tight container the kernel would kill an engine. This was shown with a false `/proc/meminfo`, and not in a real cgroup.

**Fix.** The keeper reads the same limits as a node does, and makes the buffers only if they take at most half of what is available. The other half is for the application, which may still be growing.
Otherwise its client logs the reason, restores directly, and tries again every two seconds. Smaller buffers would have been possible, but vLLM's connector sizes them to hold its chunks.

**Test.** `test_a_client_that_is_short_of_memory_restores_without_buffers` in `tests/cluster/test_shared_buffers.py`.
