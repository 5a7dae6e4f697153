# One bad piece made a readable key "corrupt"

**How it showed.** With one node spoiling bytes and another lately slow, 13 of 60 restores of part of a run failed.

**Found by** a tester of the clients.

**Cause.** Each try moves one suspect to the end of the list. But lateness ranked before that order, so every try used the same pieces.

**Fix.** The suspect ranks behind every late node.

**Test.** `tests/bugs/one_bad_piece_called_corrupt.py`.

**Cost.** Such a try may wait for a late node. A try through a relay still uses up one of the five.
