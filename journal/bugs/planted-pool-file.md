# `kvtarn up` trusted a pool.json that another user had planted

**How it showed.** Root's `kvtarn up --dir /tmp/pool` emptied a folder and killed a process that the planted file named.

**Found by** the outside review of 3cd7f4d.

**Cause.** Nothing looked at who owned the folder or the file, and a process's name was joined to the path unchecked.

**Fix.** Every command that takes `--dir` refuses a folder or a pool.json that belongs to neither its user nor root, or that others may
write to. Names in the file are checked. The folders above it are not checked, since in a user namespace root's look like a stranger's.

**Test.** `tests/bugs/planted_pool_file.py`.

**Cost.** Root must use `--address` for another user's local pool, and `--dir /tmp` is refused.
