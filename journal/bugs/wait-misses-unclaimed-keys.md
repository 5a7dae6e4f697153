# A restore with `wait` missed the later chunks of a running publish

**Found by** a tester of the newest code. No release had it.

**How it showed.** A restore that began in mid-prompt said "miss" at once, of chunks that a publish stored 3 s later. A lookup marked none as being written.

**Cause.** A publish claims only half a second ahead, and the leaders knew nothing of its other keys.

**Fix.** It announces those of its next 1,024 Puts, in the frames of its claims' beat. A leader remembers each for a claim's term, or until it is claimed, and says that it is being written. That holds up no other writer.

**Cost.** 24 bytes a key in each beat, while a link is the limit. A publish that still waits in its client's line announces nothing.

**Test.** `Writers.AReaderWaitsForKeysThatAreNotYetClaimedButNotForADeadWriters`.
