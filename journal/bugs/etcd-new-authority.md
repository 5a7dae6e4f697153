# The metadata servers did not trust etcd's new authority

After the authority was replaced as the guide says, the servers lost etcd, and the next death was not failed over. It was found by the outside review of 3cd7f4d.

**Cause.** From 7.87 on, libcurl keeps the authorities that it first read for a day.

**Fix.** That cache is off, so each new connection reads the file.

**Test.** `tests/bugs/etcd_new_authority.py`. **Cost.** One small file read for each connection to etcd.
