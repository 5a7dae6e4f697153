# Kept memory expired while its node greeted the metadata servers

**Found by** a tester of [the fix that added the greeting](mismatch-rewrites-memory.md).

**How it showed.** Nodes started 13 s into a term of 15 s, while three metadata servers were paused. They lost 40 of 40 objects, and logged nothing about it.

**Cause.** The node found its image, greeted each server for a second, and only then opened the image. It had been deleted by then, which passed for there being none.

**Fix.** The node pins the image before the greeting, and loads it through the pin.

**Cost.** A start reads the image's table once more.

**Test.** `test_an_image_outlasts_a_slow_greeting` in `tests/upgrades/test_image_term.py`.
