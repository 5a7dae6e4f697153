# A roll took a metadata server for the node of the same name

**How it showed.** A tester of the operator's tools gave nodes the names of the metadata servers, as the defaults do on a shared machine. A roll to a release that cannot start took down three nodes in turn.
The tester also saw the gate say yes for a pool's only metadata server.

**The cause.** The roll kept the names of both roles in one set, so the node always seemed to be back. And the gate asked only that all the other metadata servers be well, of which there were none.

**The fix.** The roll looks for a server in its own role. `kvtarn retire` of such a name says that the node is left. For the only metadata server the gate says no, without waiting, and a roll needs `--nodes-only`.

**The tests.** `tests/bugs/roll_shared_name.py`, and `test_the_only_metadata_server_may_never_restart`.

**The cost.** The operator of a pool with one metadata server restarts it by hand.
