"""Changes each of an engine's flags that its adapter takes for harmless, and sees what else changes."""

import argparse
from collections.abc import Callable, Iterable
from typing import Any

from kvtarn.engines._identity import Facts


def other_values(flag: argparse.Action) -> list[Any]:
    default = flag.default
    if flag.choices:
        values = [choice for choice in flag.choices if choice != default]
    elif isinstance(default, bool) or flag.nargs == 0:
        values = [value for value in (True, False) if value is not default]
    elif isinstance(default, int | float):
        values = [type(default)(0.5 if isinstance(default, float) else max(1, 2 * default))]
    else:
        parse: Any = flag.type or str
        values = [parse("4096" if "tokens" in flag.dest else "2")]
    return [[value] for value in values] if flag.nargs in ("+", "*") else values


def effects(flags: Iterable[argparse.Action], facts: Callable[..., Facts]) -> dict[str, set[str]]:
    """The facts that each flag changes. One is left out if the engine takes no other value for it alone."""
    usual = facts()
    changed: dict[str, set[str]] = {}
    for flag in flags:
        for value in _unless_refused(other_values, flag) or ():
            if (other := _unless_refused(facts, **{flag.dest: value})) is not None:
                changed.setdefault(flag.dest, set()).update(name for name, _ in other.items() ^ usual.items())
    return changed


def _unless_refused(call: Callable[..., Any], *arguments: Any, **options: Any) -> Any:
    try:
        return call(*arguments, **options)
    except Exception:  # Engines refuse a value with errors of every kind.
        return None
