# A transfer that ended just after a cancel overflowed the time left

**How it showed.** The undefined-behaviour sanitizer stopped the fuzzer of messages in `PublishCall::Finish`. No wrong result is known to have followed.

**Found by** the project's own fuzzer.

**Cause.** A cancel set the call's deadline to the least possible time, until its next poll. A transfer that ended in between subtracted the present from that.

**Fix.** A cancel sets a flag, and the next poll moves the deadline.

**Test.** `tests/fuzz/seeds/messages/transfer-ends-after-cancel`.

**Cost.** None.
