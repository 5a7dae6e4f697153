# A tenant could test guesses at a prompt that was being read

After [the first such leak](guess-anothers-prompt.md) was closed, a tenant still found 5 of 5 secrets. A tester of that fix found it.

**Cause.** A shard kept each object's demand in one of 512 places, by its key's bits. An object whose place was busy was not counted, and its readers could tell.

**Fix.** That table goes by whole keys too.

**Test.** `tests/bugs/guess_by_demand.py`. **Cost.** By estimate 150 KiB more for each shard that is led, and a hash table's work for each read; not measured.
