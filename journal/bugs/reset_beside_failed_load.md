# A reset had a failed load blamed on its blocks' next owner

**Found by** a tester of the engines' connectors. A request that had loaded nothing repeated a token.

**Cause.** A failure is reported by its blocks. The reset freed them while the report was in a step whose output had not been read.

**Fix.** Before it frees a load's blocks, a reset takes them out of every unread report.

**Test.** `tests/engines/bugs/reset_beside_failed_load.py`.
