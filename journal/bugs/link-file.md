# One write to the link files stopped a machine's transfers for minutes

**How it showed.** Any local user could stop a server's restores and Puts, and have other servers' Puts refused.

**Found by** the outside review of 3cd7f4d.

**Cause.** Notices dated too far ahead were ignored only until their time came, so 248 of them could take over from one another. A false
rate or length of line could also have restores turned away.

**Fix.** A notice is judged as of when it appeared, and [no transfer gives way for more than 2 s](../one-order.md#notices-that-lie).

**Test.** `tests/bugs/link_file.py`, and `LinkQueue.WhateverIsPostedAndHoweverOftenATransferWaitsTwoSecondsAtMost`.

**Cost.** One more thread in each process that shares a link. A paused process can now hold the others up for 1.2 s at worst, where the guide gave only about 50 ms.
