"""Notices, in one of vLLM's workers, that a step has failed.

Such a step has left nonsense in blocks that count as computed, and later steps build on it. Some of vLLM's
runners end it all the same, with the exception on its way. The others never end it, and may go on to the next
one that was queued.
"""

import sys

from kvtarn.engines._cache import log


class Steps:
    """The scheduler numbers the steps that compute tokens, from 1. One that computes none is number 0."""

    def __init__(self) -> None:
        self.finished = 0  # This step and all before it ran to their ends here.
        self.has_failed = False
        self._earlier_error: BaseException | None = None  # That the engine's caller is handling.

    def begin(self) -> None:
        self._earlier_error = sys.exception()

    def end(self, number: int) -> None:
        if sys.exception() is not self._earlier_error or number > self.finished + 1:
            self.note_failure()
        if not self.has_failed:
            self.finished = max(self.finished, number)

    def note_failure(self) -> None:
        if not self.has_failed:
            self.has_failed = True
            log.error("kvtarn: a step has failed, so this worker saves nothing until it restarts")
