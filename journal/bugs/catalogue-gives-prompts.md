# Any local user could test guesses against the catalogue

A user with no token read the SSD's catalogue, and found 5 of 5 secrets by hashing guesses at a prompt. The outside review of
3cd7f4d found it.

**Cause.** SQLite makes its files with mode 644, and each row holds a key's digest.

**Fix.** The node makes the file itself, with mode 600, which SQLite passes on to its log. It changes the mode of older files when
it opens them. A folder that the node or its systemd unit makes has mode 700. The logs of `kvtarn up` have mode 600 too, also
older ones. Somebody who opened a file before the upgrade can read it for as long as they keep it open.

**Test.** `tests/bugs/catalogue_gives_prompts.py` and `Catalogue.IsPrivateEvenIfItWasNotBefore`.

**Cost.** Another user can no longer read the logs of `kvtarn up`.
