# A date in a settings file became an empty value

**Found by** a review of the records. With `tls-dir = 2027-01-01` a server started without TLS. Of `keep-memory` and `keep_memory`, one was dropped without a word.

**Cause.** A value of a type that has no text was taken as empty, and a setting that had been given was passed over.

**Fix.** Both are refused, with the file's line.

**Test.** Two rows of `test_a_bad_setting_is_named`.
