# One hung server hid the others that share its name

**Found by** a tester who tried situations from public bug reports. Three metadata servers had one DNS name, and the first hung. A new client got 0 of 50 reads, and `status` called the pool down.

**Cause.** The first TCP connection won a dial, and the kernel of a hung server still accepts.

**Fix.** While a name has addresses that are yet to be tried, a handshake gets 0.3 s and eight round trips. Then the dial moves on. The last address has no such limit, so a slow pool is still reached.
Remembering the silent address for the next dial lost, since a command dials only once.

**Tests.** `tests/bugs/one_name_hung_server.py`, and `one_name_two_hung.py`, with which a tester of the fix showed that 0.5 s was too long for a command.

**Cost.** A server with two addresses that takes over 0.3 s to greet is dialled twice.
