# Trials took all of a crawling link

**Found by** the simulator, at seed 5017705.

**How it showed.** Two nodes sent 40 KB a second. A read of 4 KiB waited in line at one for 4 s, and the restore ended as "overloaded".

**Cause.** A trial took 1.6 s there, and trials go first. [Late passes](late-trials-never-end.md) widened their gap to 4 s. But the next pass was then in time, and reset it to 350 ms, so seven more queued up, over and over.
A stuck node ignored the wider gap.

**Fix.** A pass in time shortens the gap only to twice what that trial took, and a stuck node keeps to it too.

**Cost.** A node that crawls and then breaks is called stuck later: after up to 24 s of failures. Other nodes' trials are as they were.

**Tests.** `TrialsTest.TheyLeaveMostOfACrawlingLinkToOthers`, and that seed.
