"""Notices, in one of vLLM's workers, that a step has failed.

Such a step has left nonsense in blocks that count as computed, and later steps build on it. Some of vLLM's
runners end it all the same, with the exception on its way. The others never end it, and may go on to the next
one that was queued.
"""

import functools
import sys
from collections.abc import Callable
from typing import Any

from kvtarn.engines._cache import log


class Steps:
    """The scheduler numbers the steps that compute or save, from 1. Any other is number 0."""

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

    def stop_at_a_failure(self, worker: Any) -> None:
        """For a worker that exchanges tensors with others: its ranks, stages, or replicas that share experts.

        They wait for its part of the step that it failed, and would take its part of the next one for that.
        They would meet no error, and save the result. The failure may come after the connector's last call in
        the step, as in sending to the next stage, and so it is caught around the worker's own methods.
        """

        def run(method: Callable[..., Any], *arguments: Any, **options: Any) -> Any:
            if self.has_failed:
                raise RuntimeError("kvtarn: a step has failed, and other workers would take this one for it")
            try:
                return method(*arguments, **options)
            except BaseException:
                self.note_failure()
                raise

        for name in ("execute_model", "sample_tokens", "execute_dummy_batch"):
            setattr(worker, name, functools.partial(run, getattr(worker, name)))
