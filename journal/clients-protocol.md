# A protocol of the clients' own

Shipped in 0.6.0. Each of five releases raised the one number, so every engine missed until it was restarted, mostly for changes that no client saw.

| Option | Verdict |
|---|---|
| Servers accept a range of numbers | It was there up to protocol 5, and cost code for each old one. |
| A flag in `Hello` that says "client" | Needless: only clients name a namespace. |
| **A second number for callers that name a namespace, which is never raised** | Built. It is one function in the handshake. |

A test holds the clients' messages to a recorded list. It counts a field as the clients' unless its type is in a servers' file, so that forgetting to classify one errs toward keeping it.
It cannot see a change of meaning.

The test of a running client needs a second build. Patching the program's bytes, or a variable that shifts the number, would have put a seam into the product. So the handshake alone is compiled again, against a changed header.

One trap: a server that wants TLS answers before it has heard a `Hello`, and so cannot know which number to give. The caller now looks at that refusal first.
