# A server forgot a loss that a slow node had shown it

**Found by** a developer, who checked whether the four cases after a silent restore really leave no evidence.

**How it showed.** In the simulator, etcd was restored without `kvtarn recover`. A node's heartbeat showed a lost version, and the node then fell silent. After 1.5 s the pool served a cleared object, with no hold.

**Cause.** The server asked for the notebook's facts, and waited 1.5 s for them. It then went on as if it had seen nothing.

**Fix.** When that wait ends, the bare version begins the hold. The facts are still given back if they come.

**Cost.** A bare version may not say where the histories parted. If its node returns only after the release, it may then begin a second hold.

**Test.** The scenario `Restore.AWitnessThatIsSlowToSendItsFactsStillBeginsAHold`, with the deliberate bug `slow_witness_forgotten`.
