# One bit of a catalogue erased 1,986 of 2,000 objects

**How it showed.** A bit flipped in the count of the root page's children. The next start replaced the catalogue by one with a single leaf's rows.

**Found by** a tester of the data path and the storage node.

**Cause.** The salvage looked for leaves outside the tree only if the tree had led it to a bad page. A wrong count leads to none.

**Fix.** It takes every leaf that is not free. It goes by the tree alone only if the list of free pages does not add up, or names a page of a tree whose ids are all in order.
In a leaf, the count is checked against the space that is accounted for. The rows of SQLite's own scan are no longer used once there is damage,
since a wrong link can lead it into a freed page.

**Tests.** `tests/bugs/catalogue_bit_loses_drive.py`. `CatalogueBitTest` flips every bit of the header, the schema, a branch, the list of free pages, and each leaf's
header, pointers and gaps. None revives an erased row, and one in a leaf costs a row at most.

**Limit.** The guess that no bit outside a leaf need cost a row was wrong, for four bits of the test's file. They turn a leaf's number into that of a freed page with ids of the same range,
or the reverse. Nothing then says which is the freed one, so only the rows that both have are kept. Taking all would revive erased rows.

**That limit is within promise 2,** and cannot be lifted in this format. Take a sound file whose tree names leaf A and whose list names the freed page B, where the numbers differ in one bit.
Take another with A and B the other way round. Flip that bit in the first one's tree, and in the second one's list: both now name B twice, and can be equal byte for byte. A row that is only in A is
live in one, and erased in the other. So it must be dropped in both, or an erased row returns. That costs one leaf's replicas on one node, which are repaired from the others,
and the promise allows for the loss of that whole node. `CatalogueBitTest.RowsInDoubt` allows exactly those bits. A bit in a row costs that row, as a bit in its payload would.
