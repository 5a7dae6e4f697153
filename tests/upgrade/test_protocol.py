"""The part of docs/upgrades.md's rule that can be read off the two trees."""

import subprocess
import sys
from pathlib import Path

from google.protobuf.descriptor_pb2 import FileDescriptorSet
from harness.wire import protocol_versions
from releases import NEW, OLD


class Schema:
    """Every field and enum value, by its path: an outermost message's name, and the numbers that lead to it.

    Other names are never sent, so they may change.
    """

    def __init__(self, tree: Path) -> None:
        source = tree / "src"
        files = [f.relative_to(source) for f in source.rglob("*.proto") if source / "bench" not in f.parents]
        command = ["protoc", "--descriptor_set_out=/dev/stdout", *files]
        compiled = subprocess.run(command, cwd=source, capture_output=True, check=True).stdout
        self.types, self.numbers, self.reserved, self._declared = {}, {}, set(), {}
        for file in FileDescriptorSet.FromString(compiled).file:
            self._declare(f".{file.package}", [*file.message_type, *file.enum_type])
        messages = {name: kind for name, kind in self._declared.items() if hasattr(kind, "field")}
        inner = {f.type_name for name, kind in messages.items() for f in kind.field if f.type_name != name}
        for name in messages.keys() - inner:
            self._walk((name,), [name])

    def _declare(self, scope: str, kinds) -> None:
        for kind in kinds:
            self._declared[name := f"{scope}.{kind.name}"] = kind
            if hasattr(kind, "field"):
                self._declare(name, [*kind.nested_type, *kind.enum_type])

    def _walk(self, path: tuple, within: list[str]) -> None:
        kind = self._declared[within[-1]]
        is_enum = hasattr(kind, "value")
        for run in kind.reserved_range:
            self.reserved.update((*path, number) for number in range(run.start, run.end + is_enum))
        for member in kind.value if is_enum else kind.field:
            self.numbers[(*path, member.name)] = member.number
            self.types[(*path, member.number)] = "value" if is_enum else (member.label, member.type)
            if not is_enum and member.type_name and member.type_name not in within:
                self._walk((*path, member.number), [*within, member.type_name])

    def has_retired(self, path: tuple) -> bool:
        return any(path[:length] in self.reserved for length in range(len(path) + 1))


def test_this_code_speaks_the_last_releases_version():
    assert protocol_versions(OLD.tree)[-1] in protocol_versions(NEW.tree)


def test_no_field_has_changed_or_gone_without_its_number_being_reserved():
    old, new = Schema(OLD.tree), Schema(NEW.tree)
    assert len(old.types) > 200
    changed = [path for path, kind in old.types.items() if new.types.get(path) != kind]
    assert [path for path in changed if not new.has_retired(path)] == []
    assert [name for name, number in old.numbers.items() if new.numbers.get(name, number) != number] == []
    assert old.reserved & new.types.keys() == set()


def test_a_changed_protocol_has_a_new_version():
    if Schema(OLD.tree).types != Schema(NEW.tree).types:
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
