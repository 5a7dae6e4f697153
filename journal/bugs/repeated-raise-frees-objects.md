# Repeating a lost raise of a greatest age freed the tenant's objects

**Found by** a tester of the operator's tools. After a recovery of etcd the operator repeated `max-age`, as the manual says, before the nodes had started. All 50 objects were then freed, though no age had ever covered them. No release had this bug.

**Cause.** A raise notes what the listed age had expired until now. The backup's age had long been raised, which only the nodes' notebooks could show, and that date never falls.

**Fix.** A raise waits until half of the nodes have been checked. By then a lost raise has been given back, and its repeat changes nothing.

**Cost.** After all metadata servers have restarted, `max-age` can raise or remove an age only once those nodes are up.

**Test.** `Restore.ALostRaiseThatIsRepeatedBeforeTheNodesReturnFreesNothing`, which catches the mutant `raise_unwitnessed`.
