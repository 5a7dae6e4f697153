"""Whether this process still has the weights that its keys name.

Once they are replaced in place, the pool's state is wrong for this server, and this server's is wrong for the
whole fleet. No engine tells its store, so the adapters wrap the engine's methods that replace weights.
"""

import functools
import logging
from collections.abc import Callable
from typing import Any

_changed = 0  # How many times, since they last had a name.


def have_changed() -> bool:
    return _changed > 0


def changes() -> int:
    return _changed


def note_change() -> None:
    """This process neither loads nor saves until note_name()."""
    global _changed
    _changed += 1
    if _changed == 1:
        logging.getLogger("kvtarn").error(
            "kvtarn: the weights have changed, so the pool is not used until they have a new name. "
            "See docs/engines.md"
        )


def note_name() -> None:
    """The caller sees to it that all keys from now on name the weights that the process has now."""
    global _changed
    _changed = 0


def watch(owner: type, method: str, changes: Callable[..., bool] = lambda *_, **__: True) -> None:
    """Notes a change before each call of a method, if `changes` says so of the call's arguments.

    Before, because a call that fails may have replaced some of the weights. It raises if there is no such
    method, since the engine then replaces its weights in a way that is not known.
    """
    original = getattr(owner, method)

    @functools.wraps(original)
    def watched(self: Any, *arguments: Any, **options: Any) -> Any:
        if changes(*arguments, **options):
            note_change()
        return original(self, *arguments, **options)

    setattr(owner, method, watched)
