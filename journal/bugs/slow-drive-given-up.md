# A drive that was only slow was given up

**How it showed.** With two drives at 0.7 s a write, about 520 of 4,500 objects missed.

**Found by** the tester who checked clients' records against the promises.

**Cause.** An operation's 30 s began when the node queued it, behind up to 255 others.

**Fix.** They begin when the operation before it ends, if that is later. Lag is still judged by the whole wait.

**Test.** `tests/bugs/slow_drive_given_up.py`.

**Cost.** A drive that ends an operation every 29 s is passed over for writes, but never given up.
