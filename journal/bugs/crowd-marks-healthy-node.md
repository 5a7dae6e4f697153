# A crowd at times has a healthy node marked as slow (one cause mended)

**How it shows.** While many read one prompt, a node with a sound link is now and then marked as slow, and avoided for some seconds.

**Found by** the project's own benchmark of a crowd.

**Cause, as far as it was seen.** No mark appeared in ten runs on four cores, but a trace showed a node on the brink of one: it had four reports, and gave its link of
2.5 MB/s as 0.5. That figure came from sixteen turns, most of them for a lone reader who read eight nodes at once. The node went on giving it for seconds after a line had
formed. Waiting readers report a node that says that it is slow, so the mark's two witnesses were really one.

**Fix.** A node gives no such figure while a line stands for much more of the time than when it was measured. The next measurement ends the doubt.

**Test.** `Link.IsNotCalledSlowInACrowdByWhatItMeasuredOfALoneReader`. Since the mark itself could not be brought about, nothing shows that this was its only cause.

**Cost.** A node whose link is really slow, and has no cap, may be marked sixteen turns later when its load has just risen.

**A second cause** was found later: one machine's reports were enough, even if it named every node. [That is mended too](../swamped-links.md), and `tests/cluster/test_wide.py` now allows no mark.
