# An array of Python objects was taken for plain memory

**How it showed.** A restore overwrote its pointers, and the process crashed. A publish stored them.

**Found by** the outside review of 3cd7f4d.

**Cause.** The module did not ask for a buffer's format, since some types have none.

**Fix.** It asks, and refuses a format with objects in it. Where there is no format, it asks the array's `dtype`.

**Test.** `test_memory_that_holds_python_objects_is_refused`, and `tests/bugs/object_array_buffer.py`.

**Cost.** NumPy describes each part of a buffer. Not measured.
