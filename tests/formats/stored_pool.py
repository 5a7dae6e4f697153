"""A fixture: all that a stopped pool had stored, and what its clients had been told.

Each is one archive in fixtures/, with each node's SSD and kept memory, and manifest.json.
"""

import dataclasses
import hashlib
import io
import json
import re
import tarfile
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import kvtarn
from fleet import NODES, TOKEN, Fleet
from kept_memory import claim_for_this_machine

FIXTURES = Path(__file__).parent / "fixtures"
COMMITS = ("7b3d991", "3cd7f4d", "7bf192d")  # These could forget a Remove.
RELEASES = (*COMMITS, "format2", "format3", "9484a8c", "4660a828", "e8649735", "ed364cf0")
UNDATED = tuple(
    each for each in RELEASES if each not in ("format3", "e8649735", "ed364cf0")
)  # Their objects have no date.
ABSENT_NODE = "store-c"
_MANIFEST = "manifest.json"
_SECTOR = 4096


def _state_with(head: bytes) -> bytes:
    """Values of bfloat16, whose exponents are others in every other channel. Four of them need a patch."""
    sector = bytearray(hashlib.shake_128(b"state").digest(_SECTOR))
    sector[1::4] = bytes(byte & 0x81 | 0x3C for byte in sector[1::4])
    sector[3::4] = bytes(byte & 0x81 | 0x46 for byte in sector[3::4])
    sector[1001::1030] = b"\x01\x02\x03\x04"
    sector[: 2 * len(head) : 2] = head
    return bytes(sector)


@dataclass
class Item:
    """The last Put of one key."""

    namespace: str
    key: str
    size: int
    version: int = 1
    gone: bool = False  # A confirmed Remove or Clear has taken it.
    on_absent_node: bool = False
    group: str | None = None
    is_state: bool = False  # Its first Put was packed.

    def pool_key(self) -> bytes:
        return (kvtarn.group_keys([self.group])[0] if self.group else b"") + self.key.encode()

    def payload(self) -> bytes:
        """Each sector differs from all others, but only in its first bytes, so that the archive is small."""
        name = f"{self.namespace} {self.key} {self.version}"
        heads = (f"{name} {at}".encode() for at in range(0, self.size, _SECTOR))
        sectors = (_state_with(head) if self.is_state else head.ljust(_SECTOR, b"\0") for head in heads)
        return b"".join(sectors)[: self.size]


@dataclass
class StoredPool:
    fleet: Fleet
    items: list[Item]
    quotas: dict[str, int]  # Bytes, by pattern.

    def misread(self, items: list[Item], *, all_miss: bool = False) -> list[str]:
        """What is wrong with reading these. Each must have its bytes, or miss if it is gone."""
        wrong = []
        for item in items:
            found = self.fleet.client(item.namespace).get(item.pool_key())
            if found != (None if item.gone or all_miss else item.payload()):
                how = (
                    "misses" if found is None else "is read" if found == item.payload() else "has wrong bytes"
                )
                wrong.append(f"{item.namespace} {item.key} {how}")
        return wrong

    def save(self, name: str) -> None:
        """Every server but etcd must have stopped."""
        manifest = {
            "metas": {meta: self.fleet.addresses[meta] for meta in self.fleet.metas},
            "etcd": {key.decode("latin-1"): value.hex() for key, value in self.fleet.dump_etcd().items()},
            "nodes": self.fleet.nodes,
            "quotas": self.quotas,
            "items": [dataclasses.asdict(item) for item in self.items],
        }
        files = {_MANIFEST: json.dumps(manifest, indent=1).encode()}
        for node in self.fleet.nodes:
            for path in sorted((self.fleet.dir / node).glob("*/*")):
                files[str(path.relative_to(self.fleet.dir))] = path.read_bytes()
        with tarfile.open(FIXTURES / f"{name}.tar.xz", "w:xz") as archive:
            for place, data in files.items():
                member = tarfile.TarInfo(place)
                member.size, member.mode = len(data), 0o600
                archive.addfile(member, io.BytesIO(data))

    @classmethod
    def load(cls, name: str, folder: Path, token: str | None = TOKEN, stopped_for_s: int = 0) -> "StoredPool":
        """Only its etcd runs. Close its fleet afterwards."""
        with tarfile.open(FIXTURES / f"{name}.tar.xz") as archive:
            archive.extraction_filter = lambda member, _: member  # The archives are the project's own.
            archive.extractall(folder)
        manifest = json.loads((folder / _MANIFEST).read_text())
        for image in folder.glob("*/memory"):
            claim_for_this_machine(image, image.parent.name, TOKEN, stopped_for_s)

        fleet = Fleet(folder, list(manifest["metas"]), token, manifest.get("nodes", NODES))
        moves = {old.encode(): fleet.addresses[meta].encode() for meta, old in manifest["metas"].items()}
        fleet.fill_etcd(
            {
                key.encode("latin-1"): _moved(bytes.fromhex(value), moves)
                for key, value in manifest["etcd"].items()
            }
        )
        return cls(fleet, [Item(**item) for item in manifest["items"]], manifest["quotas"])


Load = Callable[..., StoredPool]


def _moved(value: bytes, addresses: dict[bytes, bytes]) -> bytes:
    """Gives the metadata servers their new ports, as if they had always had them."""
    assert all(len(old) == len(new) for old, new in addresses.items())
    return re.sub(b"|".join(map(re.escape, addresses)), lambda match: addresses[match[0]], value)
