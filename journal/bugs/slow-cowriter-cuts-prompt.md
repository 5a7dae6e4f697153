# A writer on a slow link made a sound one's publish fail in the middle

**Found by** a tester of the newest code. No release had it.

**How it showed.** A server whose link had a tenth of the usual rate claimed ten chunks of a prompt, and kept them until both writers' time was up.

**Cause.** Its window went by the pool's median rate, and could only grow with its own pace.

**Fix.** Once a publish that others want has sent for a second, it claims only what its own pace would send in a quarter of the time that it has left, or two objects. If it has twice that, it gives the rest back, even what it has offered to nodes.

**Not chosen.** Half a second at its own pace would shrink every window in a busy pool, and so the pace itself. A slow writer with a long timeout therefore still delays a rival that has a short one.

**Test.** `Writers.OneOnAFarSlowerLinkLeavesToItsRivalWhatItCannotStoreInTime`.
