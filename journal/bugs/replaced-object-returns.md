# A key that was put again gave its first bytes after further losses

**Found by** a reading of the records, and shown by a tester of the clients. An object's holders pause, and its key is put again. The new holders are killed, all metadata servers restart, and the first holders wake. Eight of ten reads then gave the first bytes.

**Cause.** Only the index remembered that the first object's replicas were to be freed.

**Fix.** A Put that replaces an object bars its keys, as it did a run's members, if enough of it lies on nodes that cannot be told. With four data pieces that takes four such nodes, so it is rare.

**What remains.** If the pool had given the first object up, the second Put meets a vacant key. To bar that would take a bar for every object that is ever lost, which would keep a returning rack's objects out, or a write to etcd for every Put.
The bar is also saved just after the Put is confirmed, and goes without if its room is full.

**Cost.** One write to etcd for such a Put, which it does not wait for, and a place among the million for members.

**Test.** `Replace.TheOldObjectStaysGoneThoughItsHolderOutlivesTheNewOneAndEveryServer`, which catches the mutant `replaced_object_gets_no_bar`.
