"""The part of docs/upgrades.md's rule that can be read off the two trees."""

import subprocess
import sys
from pathlib import Path

from google.protobuf.descriptor_pb2 import FileDescriptorSet
from harness.wire import protocol_versions
from releases import NEW, OLD


def schema(tree: Path) -> tuple[dict[tuple[str, int], tuple], set[tuple[str, int]]]:
    """The type of each field and enum value, by its owner and number; and the numbers that are reserved."""
    source = tree / "src"
    files = [
        file.relative_to(source) for file in source.rglob("*.proto") if source / "bench" not in file.parents
    ]
    command = ["protoc", "--descriptor_set_out=/dev/stdout", *files]
    compiled = subprocess.run(command, cwd=source, capture_output=True, check=True).stdout
    types, reserved = {}, set()

    def add(scope: str, messages, enums) -> None:
        for enum in enums:
            owner = f"{scope}.{enum.name}"
            types.update({(owner, value.number): (value.name,) for value in enum.value})
            reserved.update((owner, n) for run in enum.reserved_range for n in range(run.start, run.end + 1))
        for message in messages:
            owner = f"{scope}.{message.name}"
            types.update({(owner, f.number): (f.name, f.label, f.type, f.type_name) for f in message.field})
            reserved.update((owner, n) for run in message.reserved_range for n in range(run.start, run.end))
            add(owner, message.nested_type, message.enum_type)

    for file in FileDescriptorSet.FromString(compiled).file:
        add(file.package, file.message_type, file.enum_type)
    return types, reserved


def test_this_code_speaks_the_last_releases_version():
    assert protocol_versions(OLD.tree)[-1] in protocol_versions(NEW.tree)


def test_no_field_has_changed_or_gone_without_its_number_being_reserved():
    (old, old_reserved), (new, new_reserved) = schema(OLD.tree), schema(NEW.tree)
    assert len(old) > 200
    assert [field for field in old if new.get(field) != old[field] and field not in new_reserved] == []
    assert old_reserved & new.keys() == set()


def test_a_changed_protocol_has_a_new_version():
    if schema(OLD.tree)[0] != schema(NEW.tree)[0]:
        assert protocol_versions(NEW.tree)[-1] == protocol_versions(OLD.tree)[-1] + 1


def test_both_clients_derive_the_same_keys():
    script = """if True:
        import kvtarn
        print(kvtarn.chunk_keys(range(600)), kvtarn.namespace_for("m", revision="r", dtype="d", layout="l"))
    """
    old, new = (
        subprocess.check_output([sys.executable, "-c", script], env={"PYTHONPATH": release.python_path})
        for release in (OLD, NEW)
    )
    assert old == new
