# A recovered server believed a late message from the history that etcd had lost

**Found by** the simulator, at `--restored` seed 71, when a change to the client shifted its dice.

**How it showed.** After a restore and `kvtarn recover`, a metadata server got a frame that a peer had sent before both. It exited, saying that another server had taken its name.

**Cause.** A server takes a peer's record if that follows its own. The lost history had begun so many eras that it had forgotten its earliest, and a record counts every version below those as its own.
So it seemed to follow the recovered record. Outside the simulator that takes over 2,048 eras since the backup.

**Fix.** A peer's record is not taken if it has forgotten the era of the server's own. Such a server waits for etcd.

**Test.** `RecordStore.APeersLostHistoryIsNotBelievedForHavingForgottenThisEra`.
