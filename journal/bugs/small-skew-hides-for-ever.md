# A skew of 2 s hid every older object for good

**Found by** a tester who attacked [the fix for a lone wrong clock](first-machine-sets-calendar.md).

**How it showed.** The metadata servers' clocks were 2 s ahead of the nodes'. All restarted, and a Put was granted before half of the nodes were back. Every older object under an age was then unavailable until the clocks agreed.

**Cause.** No skip is stored while the clocks disagree, since it is final. Until then, older objects were aged only by the stored floor.

**Fix.** Meanwhile they are aged by the vote, with its doubt, as they would be without that Put.

**Left open.** Until the clocks agree to within 1 s, no age can be raised and the floor is not stored again.

**Test.** `MaxAge.NorUnavailableWhileTheClocksDisagreeOnItsDate`.
