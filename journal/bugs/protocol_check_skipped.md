# One failed read let a server into a pool of another protocol

**Found by** a tester, as a lead.

**How it showed.** With its second connection to etcd broken, a new server joined beside one that it could not talk to.

**Cause.** The check read the record for itself, and took a failure for an empty pool.

**Fix.** It uses the record that the server has just waited for.

**Cost.** None.

**Test.** `test_a_metadata_server_stays_out_of_a_running_pool_of_another`.
