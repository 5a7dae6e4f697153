# What a stranger can cost

One TLS connection with no credential froze a metadata server for 9 s. It streamed KeyUpdate messages, each 27 bytes long and each
making the server derive new keys. OpenSSL handles them inside one `SSL_read` for as long as they keep coming, and that call ran on
the thread that answers lookups. The aim: nothing that a stranger sends may delay a lookup by more than 100 ms, on any port.

## The options

| | Verdict |
|---|---|
| Return from each read after one `recv` | Not built. One `recv` holds 2,400 KeyUpdates, and a stranger can open many connections. |
| Ration KeyUpdates: one, and one more for each MiB of data | Kept. It also binds peers that have a token, and covers the HTTP port. But it mends only this one message. |
| Run handshakes on threads of their own (`net/admission`) | Kept. Whatever else TLS or a later OpenSSL lets a stranger ask for, an admitted connection does not wait for it. |
| Run those threads at a low priority | Not built. They share locks with the others (the token file's, the log's), which would then wait for them. |
| Give each IP address one of the two threads at a time | Kept. Without it, a flood of handshakes made a *new* client wait 0.7 to 0.8 s behind it. It is one Asio strand for each address. |

## The result

`tools/measure-strangers --seconds 2.5`, on a busy 32-core machine, one run of each ([all the figures](results/strangers.jsonl)).
Two processes attack one port. The figures are the longest read of a small object, in ms: by a connected client, and by a new one,
which must first shake hands with a metadata server and a node.

| Attack on the metadata server's port | Before: connected | New | After: connected | New |
|---|--:|--:|--:|--:|
| None | 14 | 20 | 12 | 18 |
| KeyUpdates | 8,997 | 30 | 13 | 15 |
| A greeting in records of one byte | 47 | 59 | 11 | 17 |
| 1,000 handshakes at a time, with P-521 | 44 | 2,274 | 15 | 18 |
| The same with P-256 | 20 | 2,326 | 33 | 26 |

On the node's port, floods of handshakes had cost a new client up to 1,013 ms. Now no attack on any of the four ports passed 33 ms.

## What was guessed wrongly, and what is left

We expected the 8,192-bit Diffie-Hellman group to be a second way in, but this server refused it already. The list of groups is now
explicit, so that this does not depend on the build of OpenSSL.

Two hostile machines can occupy both threads, and one can slow the new connections of honest clients that share its address. Open
connections are not affected by either.
