# A TLS connection used one key for any number of bytes

**How it showed.** It did not. A connection at 10 Gbit/s passes the limit of AES-GCM in five minutes.

**Found by** reading the code.

**Cause.** OpenSSL changes keys only when it is asked to.

**Fix.** Each side sends a KeyUpdate after every GiB.

**Test.** `test_a_node_changes_its_key_after_a_gibibyte`.

**Cost.** 27 bytes for each GiB.
