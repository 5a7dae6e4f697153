"""What an engine has at hand while it starts an adapter, and does not pass on.

vLLM gives a connector no model, and LMCache gives a plug-in none of its own settings, yet both decide what
the bytes mean. Whoever asks here must share nothing on that account if the answer is empty.
"""

import inspect
from typing import TypeVar

Held = TypeVar("Held")


def held_by_callers(kind: type[Held]) -> list[Held]:
    """The objects of a class that the calling functions have in their variables, the innermost's first."""
    found: dict[int, Held] = {}
    frame = inspect.currentframe().f_back
    while (frame := frame.f_back) is not None:
        # Not isinstance(), which can make a lazy module or a proxy load what it stands for.
        found |= {
            id(value): value for value in list(frame.f_locals.values()) if issubclass(type(value), kind)
        }
    return list(found.values())
