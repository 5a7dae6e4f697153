# A restart of the metadata servers forgot a reserved yes

**How it showed.** A tester of the restart gate's fixes got a yes for one rack, restarted each metadata server with the gate's consent, and got a yes for another rack 2.6 s after the first. With both stopped, none of 32 objects could be read.

**The cause.** Each server keeps the leaves in its own memory, and the gate let the last one that knew of a leave go.

**The fix.** The gate says no for a metadata server that alone knows of another server's leave. Servers that all crash within those ten seconds, or restart without a yes, still forget it.

**The test.** `tests/bugs/leave_forgotten.py`.

**The cost.** That server waits until the leave has been used or has lapsed, which is ten seconds after the last such yes.
