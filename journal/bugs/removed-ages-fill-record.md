# Removed ages of single namespaces filled the record

**Found by** a tester of the greatest age. Namespaces each got an age, lost it and were cleared. After 465 with long names, no age or quota could be set.

**Cause.** A removed age is kept until a Clear covers it, and only Clears of prefixes were looked at.

**Fix.** A Clear of the one namespace counts too, at no cost. **Test.** `tests/bugs/removed_ages_fill_record.py`.
