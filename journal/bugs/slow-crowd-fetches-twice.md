# A slow crowd fetches pieces twice

This is open. When a prompt takes 14 s to cross a link, a crowd's links receive up to 2.4 times its bytes, and readers can time out.

[The run](../sixteen-racks.md#crowds) has a command that shows it on four cores, and the two causes that we suspect.
