# Token and TLS files were misread, or not followed

**How it showed.** An unreadable token file left a leaked token in force without a word. A roll stopped when its token was replaced. A passphrase could not be replaced. A title in the file opened the pool. New TLS files with the old mtime were ignored. A local pool of 0.2.0 with TLS started open once its token file had gone.

**Found by** testers of security and of the operator's tools, and by trying situations from public bug reports.

**Cause.** A failed read counted as an empty file, and commands read theirs once. Lines were judged by their looks alone. TLS files were compared by mtime. An old pool.json was taken to mean no token when in doubt.

**Fix.** Every reading that leaves old tokens in force logs an error. Refusing everybody was the other option, but the manual promises that a missing file changes nothing, and one wrong mode would stop a fleet. Commands follow their file. A doubtful line counts if it is in force already or is quoted, and a short one beside a generated token is doubtful. TLS files are compared by inode and ctime. An old pool in doubt does not start until it is told.

**Test.** `tests/bugs/unreadable_token_file.py`, `command_keeps_old_token.py`, `passphrase_cannot_be_replaced.py` and `tls_same_mtime.py`; `tests/cluster/test_token_files.py`.

**Cost.** Some files need quotes. `status` does not show an unreadable file. A title beside hand-made tokens still counts as one.
