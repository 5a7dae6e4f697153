# A batch that was split into frames lost fields, or became malformed

**How it showed.** A very large batch lost `ping` or `detoured`, or had its connection closed.

**Found by** the outside review of 3cd7f4d.

**Cause.** The splitter took every field for a length and so many bytes.

**Fix.** It skips fields by their wire type, and repeats in every frame those that describe the whole batch.

**Test.** `frame_test.cc`, which goes through the schema, and so covers later fields.

**Cost.** Nothing that is known.
