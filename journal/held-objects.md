# What leaders and tools do about a hold

## The problem

A restored etcd may lack a Remove or a Clear. So the pool holds the objects from before the restore (R12). This entry is about what that means to a leader, to `kvtarn up` and to the chart.
The options were argued, and not measured.

## In a leader

| Option | Verdict |
|---|---|
| Refuse held objects in inventories | Nothing repairs them, and a release must take every inventory again. |
| Answer "unavailable", and refuse Puts | The keys in use could not be cached until an operator came. |
| **Treat one as a fragment is treated** | It is listed, misses, and gives way to a Put that has been published. That rule existed. |

A fragment becomes readable only by an adoption, which ends any claim on its key. A held object becomes readable by a release, which knows nothing of claims.
So a publish now checks that its key still misses. The mutant `put_displaces_released_object` leaves that out.

## In `kvtarn up`

It used to recover whenever no metadata server ran, which would now hide the cache after every `down`. It recovers only when it salvages a lone disk, or is given a node's notebook.
The salvaged file stays until the recovery is written, so one that is cut short is done again.

With two usable disks it leaves the metadata servers running, since they can write back what is lost. A salvage stops them, because the lone member serves on its old address while it is copied,
and a write that it took then would be lost.

With every etcd disk empty it used to wipe the nodes. It now refuses, unless they are empty too.

## In the chart

A member rejoins as a learner if the others are a quorum. The hard part is to tell an installation from the loss of two disks.

| Option | Verdict |
|---|---|
| Helm's `Release.IsInstall` | It stays in the pod's template until the next upgrade, and is always true for a rendered chart. |
| etcd's own bootstrap, as before | Two empty members make a new cluster while the third is away. |
| A mark in Kubernetes's API | etcd's pods would need a role, and the mark outlives deleted volumes. |
| **All three show that they are empty** | The first then begins a cluster of one, and the others join as at any other time. |

The image has no small web server, so an empty member shows that with a second etcd, which holds nothing, on another port.

## The model

`spec/holds.pml` was first written for a design in which every Remove had a stamp of its own, and a hold was written before anything was given back. The code marks Removes with a later swap, and holds and gives back in one swap.
The model now does the same.
