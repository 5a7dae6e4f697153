# Under overload, one node began restores that another turned away

**How it showed.** At three times the capacity of two capped nodes, whole restores got 75 to 83% of the links.

**Found by** `test_three_times_the_capacity_wastes_little_of_it[restores]`. Its table of requests then showed the waste: of 180 restores in the surge, 12 to 26 got one chunk and ended as `overloaded`.

**Cause.** Every line gave a job until four fifths of its timeout. Under overload a restore leaves its client's line just before that, and so reached both nodes at its last moment there too.
One node began it, and the other, a few milliseconds behind, turned it away.

**Fix.** A line's margin is a fifth of the time that the job has left when it joins. So the client's line is the strictest. In three runs, 4 to 10 restores were cut short, and whole ones got 97 to 100%.

**Cost.** The longest call took 1.92 s of its 2 s.
