# A comment in the token file was a pool token

**How it showed.** A configuration tool's banner at the top of the servers' file opened the pool to whoever typed the banner. So did a token that had been "revoked" with `# `.

**Cause.** Every line that was not blank was a token, and three places decided for themselves whether there was one.

**Fix.** `ParseTokens` is the one reader. It skips `#` lines and a byte order mark. Other doubtful lines are errors, since guessing is unsafe both ways: cutting `a #b` at its `#` would
turn a passphrase into `a`, and taking `; managed` would open the pool. A file of comments alone is an error too, or the server would have listened with no token.

**Not chosen.** A least length for tokens. It would not stop a long banner, and would stop pools that run today.

**Test.** `tests/cluster/test_token_files.py`.

**Cost.** A token cannot begin with `#`, and a passphrase with spaces must be alone in its file.
