# A node's name could run a command on the operator's machine

**How it showed.** A node called `-oProxyCommand=...` had ssh run that command at the next `kvtarn roll`.

**Found by** the outside review of 3cd7f4d.

**Cause.** Only a server checked its own name, and even that check allowed a leading `-`.

**Fix.** One rule, in `base/names.h`, is applied by the server itself, by the metadata servers to heartbeats, and by the roll before it runs
anything. Racks and addresses may have no control character, and the survey replaces any in what it is told, before that is printed.

**Test.** `tests/bugs/roll_runs_node_name.py`. It now forges the name in the bytes that the node sends, since the node's own check no longer
calls the function that the script used to replace.

**Cost.** A name can no longer begin with `-` or `.`.
