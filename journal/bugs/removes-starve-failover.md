# Removes starved a server that is far from etcd, and every Clear waited for it

**Found by** a tester of the core and a tester of [the fix for Clears](clears_starve_failover.md), separately. One server was 250 ms from etcd, and a client removed 50 keys a second.
Every Clear timed out. After another server's death, a third of the keys stayed unavailable. That fix caused the first, and missed the second.

**Cause.** The swaps that mark Removes did not wait for a starved server, as those of Clears do. **Fix.** They wait by the same rule.

**Test.** `tests/bugs/removes_starve_failover.py`. **Cost.** Beside such a server, the nodes' notebooks learn of a Remove a few of its round trips later.
