# An unfinished request held an SSD's buffer for ever

A read-only token stopped other tenants' reads from SSD, by sending a read and then the next request a byte at a time. The outside
review of 3cd7f4d found it.

**Cause.** The node kept an answer back, and its buffer with it, whenever any byte of a next request had arrived.

**Fix.** An answer with payload is kept back only for a plain read that has arrived whole. A reader that takes its answers very
slowly still holds buffers meanwhile.

That has [a fix of its own](ssd-buffer-hog-unread.md).

**Test.** `tests/bugs/ssd_buffer_hog.py`.

**Cost.** At times one more system call for a batch of small reads. Not measured.
