# A token that read as a comment counted as none

The handshake's fuzzer was let in once, and its input did not show it again. It gives the server 32 random bytes as a token. Those sometimes begin with `#`, and the server then had no token.
Commands and clients refuse such a token before it gets there, so no pool was open. A text that yields no token is now taken as it stands. The fuzzer is unchanged.
