# One bad page lost the rest of the catalogue

A bad page of 30 rows lost 1,449 of 3,000 objects. The outside review of 3cd7f4d found it.

**Cause.** SQLite's scan ends at the first page that it rejects, and the file was then replaced by one with the rows so far.

**Fix.** After a failed scan the node walks the file's pages itself (`salvage.cc`), and takes each row that matches its checksum.
A leaf that has lost its branch is taken only if the list of free pages is whole, since a freed page may still hold rows that were
erased.

**Test.** `tests/bugs/catalogue_page_loses_rest.py` lost 29 objects to a page of 29 rows.
`Catalogue.ABadPageCostsOnlyItsOwnRowsAndRevivesNone` zeroes each page in turn.

**Cost.** The node now depends on SQLite's file format, which is documented and stable.
