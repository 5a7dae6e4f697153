"""The clients' protocol only grows (docs/upgrades.md). As a program, this records it for a release."""

import json
from pathlib import Path

from harness.wire import CLIENT_PROTOCOL, Hello, Message, NodeMessage, Proof, Welcome
from test_protocol import field_members

RELEASED = Path(__file__).parent / "fixtures/client_protocol.json"
# The rest of a frame is the clients'. So a new kind of item counts as theirs until it is named here.
SERVERS_FILES = ("wire/admin.proto", "wire/node.proto", "wire/replication.proto")
SERVERS_FIELDS = ("node", "release_node", "sender_host", "sender_token")


def present() -> dict[str, str]:
    fields = [
        field
        for each in (Hello, Welcome, Proof, Message, NodeMessage)
        for field in each.DESCRIPTOR.fields
        if field.name not in SERVERS_FIELDS
        and not (field.message_type and field.message_type.file.name in SERVERS_FILES)
    ]
    return dict(sorted(member for field in fields for member in field_members(field, set())))


def broken(released: dict[str, str], now: dict[str, str]) -> list[str]:
    return [name for name, encoding in released.items() if now.get(name) != encoding]


def test_every_released_field_keeps_its_name_number_and_type() -> None:
    released = json.loads(RELEASED.read_text())
    assert released["protocol"] == CLIENT_PROTOCOL
    assert not broken(released["members"], present())


def test_the_check_sees_a_change_to_a_lookup_and_allows_a_new_field() -> None:
    now, key = present(), "kvtarn.wire.Lookup.key"
    assert broken(now, now | {key: "9: type 12"}) == [key]
    assert broken(now, {name: encoding for name, encoding in now.items() if name != key}) == [key]
    assert not broken(now, now | {"kvtarn.wire.Lookup.hint": "9999: type 4"})
    assert not [name for name in now if "Heartbeat" in name or "Replication" in name]


if __name__ == "__main__":
    test_every_released_field_keeps_its_name_number_and_type()  # Recording must not hide a break.
    RELEASED.write_text(json.dumps({"protocol": CLIENT_PROTOCOL, "members": present()}, indent=1) + "\n")
