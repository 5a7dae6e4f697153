# A slow crowd fetches pieces twice

When a prompt took 14 s to cross a link, a crowd's links received up to 2.4 times its bytes, and readers could time out.
[The run](../sixteen-racks.md#crowds) has a command that shows it on four cores, and the two causes that we suspected.

That command no longer shows it, since [copies stay longer](../steadily-popular-prompts.md) or through some other change. In one run before [the policy for failed fetches](../failed-fetches.md) and one after,
no link received over 1.36 prompts, no relay was given up and nobody timed out. It has not been rerun with 900 readers, so it stays open at that size.
