# An idle client called every restore "overloaded" for ten seconds

**How it showed.** In one fresh seed of about 50,000.

**Found by** the simulator.

**Cause.** It had measured its link while its peers were stalled. A restore gives up when the link's rate says that the rest cannot arrive
in time, so each ended too soon to correct the measurement.

**Fix.** A restore takes its own pace as the least that the link can do.

**Test.** `RestoreCallTest.ARateThatWasMeasuredFromACrawlingNodeShedsNothingThatIsKeepingPace`.

**Cost.** Nothing that is known.
