# Rows of a NumPy array of strings lost their trailing zeros

Found by a tester of the clients.

**Cause.** NumPy gives a trimmed copy of each such row.

**Fix.** Such a batch raises `TypeError`.

**Test.** `tests/bugs/string_rows_cut_short.py`.
