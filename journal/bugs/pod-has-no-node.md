# Readers in a pod did not find their server's node

**How it showed.** A leader matched a reader to a node by address. An engine with a network of its own had to be given `local_node`, or each of its ranks fetched a hot chunk over the link for itself.

**Fix.** Heartbeats and lookups carry a digest of the kernel's boot id, which containers share with their host. It is used only if no node has the reader's address, and only one has that id. A file that the node leaves for its
readers would have needed a mount in every pod.

**What is left.** A pod with its own network still keeps [its own window](../../docs/transfers.md#several-processes-on-one-server), and its node counts the bytes to it as crossing the link. It was not tried on Kubernetes.

**Test.** `AReaderWithAnAddressOfItsOwnIsFoundByItsMachineUnlessSeveralNodesAreOnThat`, in `tests/unit/meta`. The readers of one server now share a near copy: `tests/bugs/pod_has_no_near_copies.py`.
