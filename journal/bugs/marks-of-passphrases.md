# The first way to mark a passphrase changed the secret

**How it showed.** A quoted passphrase became another token once it was alone in its file, which locked tenants out and lost kept memory. And running servers took a short token beside a generated one, on which none would start.

**Found by** a tester of the fixes.

**Cause.** Quotes were stripped only beside other lines, so that old lone tokens kept their meaning. Any short line was doubtful, unless it was in force.

**Fix.** The comment `# passphrase` marks one, and never changes a line. A short line is doubtful only if it has no digit. A server logs an error for a file on which it could not start.

**Test.** `tests/bugs/quoted_token_changes.py`, whose passphrase is now marked the new way, and `rotation_blocks_restart.py`.

**Cost.** A title with a digit still counts as a token.
