# A greatest age was confirmed past servers that still answered

**Found by** a tester of the operator's tools. After a silent restore of etcd, two servers were cut off and unfenced. `kvtarn clear` failed, as it should.
`kvtarn max-age 'chat/*' 5s` succeeded, and their client then read 100 of 100 objects that were 63 s old.

**Cause.** Five kinds of request waited for etcd, each in a queue of its own, with its own test for confirming. That of an age waited for the leaders, and not for the fence.

**Fix.** There is one queue, `ChangeQueue`, and one test for whatever promises that an object will not be read. A release that finds the queue full is now told so.

**Cost.** `max-age` fails while a server is unfenced, as the manual said it did.

**Test.** `Restore.NoRemoveOrClearIsConfirmedWhileServersOfTheLostHistoryMayAnswer`.
