# Modelling the protocol before the code

**Problem.** The replication is our own, and its rules had only been argued on paper. Earlier drafts of them had
been broken by fourteen different executions, so a fifteenth was likely.

**Choice.** Two Spin models, written while the code was, each with a switch for every safeguard. Spin, because it is
one Debian package and compiles a model to C. One model of everything was not tried: the second takes the first's
result as given.

## What changed in the rules

Working out what the models had to say showed these holes in the rules and in the first `.proto` files. None was a
surprise from the checker: each was seen while writing the model, and the checker then confirmed that it fails without
the fix and holds with it. `./dev test spec MODEL SAFEGUARD` prints the execution.

| Hole | Fix | Safeguard |
|---|---|---|
| A new session made the node drop its unpublished replicas. But the index shows and leases a replica before its node hears that it is published, so this freed space under a lease. | Sealed replicas stay, and wait for a verdict. | `SEALED_OUTLIVE` |
| A replica is unpublished while its node's inventory is on the way. The inventory brings it back, a reader leases it, and the delayed FREE, whose session is still current, arrives. | No FREE until the session is open. | `FREE_AFTER_INVENTORY` |
| The same, through a repeated page. | Each page is taken once. | `INVENTORY_ONCE` |
| "My epoch, no entry, no claim" is also true of an object that was published, read and evicted. | "Never published" needs a memory of the lapse. | `REFUSE_FROM_MEMORY` |
| An outsider adds a backup while it waits for its fence, and dies. The backup takes over as an heir, with no grace period. | No learners before the grace entry. | `GRACE_IF_BLANK` (see below) |
| A leader proposes to remove its last backup, which then answers again. The swap lands unheard, so an outsider needs no fence, and the leader is not reading etcd. | Reading starts with the proposal. | `READ_WHILE_REMOVING` |
| A listed backup has discarded its copy to take a snapshot when the leader dies. | Only a whole copy inherits. | `ONLY_WHOLE_INHERIT` |

Two switches turned out to change nothing, and were removed. Refusing writes during an inventory is not needed for
safety, given that no verdict is sent before the session opens; the code keeps it, since such a write would be
wasted. That a copy joins only a published object cannot matter with two replicas; it takes a third, so it is left to
the simulator.

## Following the code

The replication that was built differs from the first model (commit d6a7403). An outsider waits for its fence *before*
its swap, so etcd needs no record of an unfenced set; that swap lists a whole set of empty copies; and a backup or a
yielding leader may appoint any backup. The handover model was rewritten to match (39b3014), with each member hearing of
epochs late or skipping them. It holds in 4.3 M states. The hole about an early learner became "whoever leads with a blank
log begins a grace period", and the new design needs one safeguard that the old did not: a member that hears late of an
emptying must still drop its old copy (`EMPTYING_DISCARDS`). The code did both already.

Later the models had fallen behind again. `publish.pml` still kept the first object that a rebuild was offered, and excused the
loser; now the younger wins (`YOUNGER_WINS`), and it holds with no such excuse. `handover.pml` gained the sole server of
[etcd-reads.md](etcd-reads.md), and has 5.6 M states. `remove.pml` was written after [the code](remove.md), and found nothing new in it. With
every replica free to be demoted it held in 31 M states, which took 216 s; the suite's version demotes one, and has 2.9 M.

## Making them small

| First handover model | States, 2 epochs | States, 3 epochs |
|---|---|---|
| Each swap in flight, crashes and rounds all explicit | unfinished after 100 s | not tried |
| "Any swap that could have been proposed may land"; a crash is an endless pause | 4.1 M | unfinished after 45 s |
| Also: only the two rounds that the properties speak of | 142 k | 1.6 M, 3 s |

Two epochs cannot hold a second outsider or a second heir, so three is the least that is worth checking.

In the publish model a message, once sent, stays deliverable for ever, which covers loss, repetition and reordering
with one bit. Requests that may come at any time are not messages at all. That gives 1.6 M states with one new
session and 9.1 M (29 s) with two. Forgetting messages that would be ignored was expected to shrink it several
times over, and saved 15%.
