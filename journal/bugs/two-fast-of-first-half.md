# Two fast clocks of five free every young object

**Still open. Found by** a tester of the calendar's fixes. Five machines restart, and the age is 30 minutes. Two of the three that return first are an hour fast. All 20 objects were freed, in both runs.

**Cause.** The vote is final once half of the nodes have reported. So a majority of that half decides, which can be just over a quarter of all.

No fix has been tried. One would be to free older objects only once the clocks that agree are over half of those listed, and to serve them by the vote meanwhile.

**Test.** `wrong_clocks_at_restarts pair`, which is expected to fail.
