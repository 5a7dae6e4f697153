# A restore of 24 bytes was refused as "overloaded"

**Found by** [the check of admission](../check-of-quick-rounds-and-admission.md).

**Cause.** While the network seems congested, a restore is judged by all of the line, since one that passed the others would make them late. A tiny one would not.

**Fix.** One of up to 8 KiB is judged only by what it will not pass. Starved processors can still look like a full uplink to larger ones.

**Test.** `Fetcher.ATinyRestorePassesALineThatIsTooLongForOthers`.
