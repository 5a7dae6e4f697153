# A run's member with a wrong checksum could not be put again

**How it showed.** A faulty writer stored a run whose own checksum was right, and whose members' were not. Readers said "corrupt" and writers "exists", for as long as the run stayed.

**Cause.** After a complaint, the leader compared the nodes' sums only with the run's checksum. A reader of part of a run did not even ask for that.

**Fix.** A complaint names the member, and a node that rechecks a run in memory reports the sum of each stride. The leader drops that one key if they do not add up. A reader's word still drops nothing.
Having the reader remove the key would have been simpler, but its own buffer may be at fault.

**Test.** `tests/bugs/wrong_member_checksum_stays.py`, and the scenarios `WrongChecksum.*`.

**A wrong guess.** At first a drive reported no such sums, since reads would promote the run. But a node whose SSD is full may lack the room for that.
The drive's check made those sums anyway, so it now returns them. The case `ssd` shows it.
