"""A way to read past a client's near copies.

A test's nodes are on its clients' machine, so a near copy can answer for an object whose pieces are gone.
Tests make their clients as users do, so this notes the arguments of each, from which to make its twin.
"""

import functools
import importlib.util
import weakref
from collections.abc import Callable
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from kvtarn import Client

_twins: "weakref.WeakKeyDictionary[Client, Callable[[], Client]]" = weakref.WeakKeyDictionary()


def _note_clients() -> None:
    from kvtarn import Client

    initialise = Client.__init__

    @functools.wraps(initialise)
    def noting(client: Client, *args: Any, **options: Any) -> None:
        initialise(client, *args, **options)
        afar: dict[str, Any] = options | {"near_copies": False, "share_with": None}
        _twins[client] = functools.cache(lambda: Client(*args, **afar))

    Client.__init__ = noting  # type: ignore[assignment, method-assign]


def near_bytes(client: "Client") -> int:
    """Zero for a client of a release that had no near copies."""
    return client.counters().get("bytes_from_near_copies", 0)


def as_from_afar(client: "Client") -> "Client":
    """A client like this one that has no near copies."""
    return _twins[client]()


if importlib.util.find_spec("kvtarn"):  # Some suites use only the program.
    _note_clients()
