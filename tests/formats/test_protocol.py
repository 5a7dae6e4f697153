"""Holds the messages to the rule of docs/upgrades.md. As a program, this records them for a release."""

import json
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from harness.wire import PROTOCOL, Hello, Message, NodeMessage, Proof, Welcome

RELEASED = Path(__file__).parent / "fixtures/protocol.json"
HANDSHAKE = ("kvtarn.wire.Hello.version", "kvtarn.wire.Welcome.version", "kvtarn.wire.Welcome.rejection")


def field_members(field: Any, seen: set[str]) -> Iterator[tuple[str, str]]:
    """The field, each field and enum value that can be sent within it, and how they are encoded."""
    inner = field.message_type or field.enum_type
    kind = inner.full_name if inner else f"type {field.type}"
    yield field.full_name, f"{field.number}: {'repeated ' * field.is_repeated}{kind}"
    if field.enum_type:
        yield from ((f"{kind}.{value.name}", str(value.number)) for value in inner.values)
    elif inner and kind not in seen:
        yield from members(inner, seen)


def members(message: Any, seen: set[str]) -> Iterator[tuple[str, str]]:
    seen.add(message.full_name)
    for field in message.fields:
        yield from field_members(field, seen)


def present() -> dict[str, str]:
    outermost = Hello, Welcome, Proof, Message, NodeMessage
    return dict(sorted(member for each in outermost for member in members(each.DESCRIPTOR, set())))


def test_no_message_changes_unless_the_protocols_number_rises() -> None:
    released = json.loads(RELEASED.read_text())
    assert PROTOCOL - released["protocol"] in (0, 1)
    if released["protocol"] == PROTOCOL:
        assert present() == released["members"], "raise the number, or see README.md"


def test_any_two_releases_can_tell_that_they_differ() -> None:
    released, now = json.loads(RELEASED.read_text())["members"], present()
    assert [now[name] for name in HANDSHAKE] == [released[name] for name in HANDSHAKE]


if __name__ == "__main__":
    RELEASED.write_text(json.dumps({"protocol": PROTOCOL, "members": present()}, indent=1) + "\n")
