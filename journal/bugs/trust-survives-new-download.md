# An entry in `trust_engine` outlived an edit that a new download undid

**Found by** a tester of the engines, who attacked [an earlier fix](trusted-engine-read-undone-edit.md).

**How it showed.** An engine started on an edited `config.json` in Hugging Face's cache. The model was then deleted and downloaded again. Its state went under the original digest, and another engine restored 1,024 tokens and answered wrongly.

**Cause.** A new link in a snapshot, or a new snapshot that is the only one, is taken for the engine's own download. That suits an engine's start, but not a time that the operator gives.

**Fix.** An entry also ends once a snapshot's folders have changed, or both a branch and the list of snapshots have.

**Cost.** A later download of one more file into the snapshot needs a new entry.

**Test.** `test_trust_outlasts_a_download_of_nothing_but_not_one_that_undoes_a_change` in `tests/python/test_adapter_files.py`.
