# The gate said yes while another node's SSD hung

**How it showed.** The outside review of 3cd7f4d hung one node's drive, and restarted another node at the gate's yes. 22 of 32 objects could not be read.

**The cause.** The gate did not look at drives. It had since come to heed one that lags. But a node notices that only when some operation has taken 3 s, so in an idle pool the
gate still said yes, and 21 of 32 objects could not be read.

**The fix.** Before a yes, every node reads one replica from each of its drives. A drive that has not answered within three times `--timeout` is in doubt.

**The test.** `tests/bugs/gate_hung_ssd.py`, also with `idle`.

**The cost.** One read of each drive for each yes.
