# A dead node could not be retired while a metadata server had its name

**How it showed.** A tester of the operator's tools killed such a node. `kvtarn retire NAME --dead` said that it had just answered.

**The cause.** The command took the metadata server whenever one had the name.

**The fix.** With `--dead`, the name of a metadata server that answers stands for the node, and the command says which it has retired.

**The test.** `tests/bugs/retire_namesake_node.py`. **The cost.** None.
