# A node with a hung SSD lost its memory at a restart

On SIGTERM the node never ended, and the SIGKILL that followed lost everything in its memory. The outside review of 3cd7f4d found
it.

**Cause.** It waited for the drive's threads before it wrote the image.

**Fix.** Each drive closes on a thread of its own. The node waits 2 s for them, writes the image, waits 15 s more, and then exits
without them. The kernel may still keep the process, and its lock on the folder, until the drive answers.

**Test.** `tests/bugs/hung_ssd_never_stops.py` lost 0 of 8 objects.

**Cost.** A drive that takes over 17 s to close is checked after the next start, as after a crash.
