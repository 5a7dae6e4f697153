"""Names files by their contents. The rule:

    A path names nothing, since the file behind it can be edited. Every file counts, but for the weights,
    which the revision names, and those that are known not to reach a model.

So a file that nobody has thought of costs hits, and never an answer.

An engine reads its files some time before an adapter can. So each function takes `since`, a time before the
engine's first read, and gives CHANGED in place of the contents of a file that may have been another then.
"""

import functools
import hashlib
import math
import os
import time
from collections.abc import Iterator, Mapping
from fnmatch import fnmatchcase
from pathlib import Path
from typing import NamedTuple

_WEIGHTS = "*.safetensors *.bin *.pt *.pth *.gguf *.ckpt *.h5 *.msgpack *.onnx *.onnx_data *.tensors"
_FOR_PEOPLE = "*.md license* notice* *.pdf *.png *.jpg *.jpeg *.gif *.svg *.log *.out"
_LEFT_BY_TOOLS = ".* __pycache__ *.lock *.bak *.orig *~"
_BEFORE_THE_TOKENS = "*.jinja chat_template.json"
_PASSED_OVER = f"{_WEIGHTS} {_FOR_PEOPLE} {_LEFT_BY_TOOLS} {_BEFORE_THE_TOKENS}".split()
# A larger file can only be weights. The largest tokenizers have an eighth of this.
_MOST_BYTES = 256 << 20
# The folder of a model or of a tokenizer has at least one of these.
_MARKERS = ("config.json", "params.json", "tokenizer_config.json", "tokenizer.json")
# Two writes within one tick of a file system's clock leave the same time on a file.
_LONGEST_TICK_S = 3

CHANGED = "changed while the engine may have read it"


class Source(NamedTuple):
    """Where an engine takes a model or a tokenizer from: a folder, a file, or a name on Hugging Face."""

    name: str | None
    revision: str | None = None


def of_models(
    sources: Mapping[str, Source], download_dir: str | None = None, since: float = math.inf
) -> dict[str, dict[str, str]]:
    """The files of each source by its role, such as "draft". A source counts only in its first role."""
    roles = {source: role for role, source in reversed(list(sources.items())) if source.name}
    return {role: _of_model(source, download_dir, since) for source, role in roles.items()}


def of_words(words: list[str], since: float = math.inf) -> dict[str, dict[str, str]]:
    """The files and the models that the words of a command line name."""
    return of_models({word: Source(word) for word in words if not _is_other_thing(word)}, None, since)


def of_file(path: object, since: float = math.inf) -> str | None:
    """None unless this is the path of a file."""
    if not isinstance(path, str | os.PathLike) or not os.path.isfile(path):
        return None
    contents = _hashes(Path(path))[0]
    return CHANGED if _has_changed(Path(path), since) else contents


def _is_other_thing(word: str) -> bool:
    if os.path.isdir(word):
        return not any(os.path.isfile(os.path.join(word, name)) for name in _MARKERS)
    return _is_passed_over(Path(word))


def _of_model(source: Source, download_dir: str | None, since: float) -> dict[str, str]:
    name = str(source.name)
    if contents := of_file(name, since):
        return {"contents": contents}
    folders = [Path(name)] if os.path.isdir(name) else _snapshots(source, download_dir)
    found: dict[str, set[str]] = {}
    for folder in folders:
        for file, contents in _of_folder(folder, since):
            found.setdefault(file, set()).add(contents)
    return {file: " ".join(sorted(contents)) for file, contents in found.items()}


def _snapshots(source: Source, download_dir: str | None) -> set[Path]:
    """An engine downloads some files to Hugging Face's cache, and others to a folder of its own."""
    import huggingface_hub  # Which every engine has, and this package does not.

    try:
        files = [
            huggingface_hub.try_to_load_from_cache(source.name, marker, cache, source.revision)
            for cache in {None, download_dir}
            for marker in _MARKERS
        ]
    except huggingface_hub.errors.HFValidationError:
        return set()
    return {Path(file).parent for file in files if isinstance(file, str)}


def _of_folder(folder: Path, since: float) -> Iterator[tuple[str, str]]:
    """A snapshot in Hugging Face's cache has only what someone has asked for, which differs between machines.
    Its commit names all of its files, but for edited ones, which no longer have their blobs' hashes."""
    is_snapshot, entries = _is_snapshot(folder), _entries(folder)
    for entry in entries:
        for file in filter(os.path.isfile, [entry, *_entries(entry)]):
            if contents := _contents(file, since, is_snapshot=is_snapshot):
                yield str(file.relative_to(folder)), contents
    if is_snapshot:
        # Another download has brought this commit, and the engine may have begun with the one before.
        is_new = all(entry.lstat().st_ctime > since for entry in entries)
        has_moved = is_new and len(_entries(folder.resolve().parent)) > 1
        yield "commit", CHANGED if has_moved else folder.resolve().name
    elif any(_has_changed(one, since) for one in filter(os.path.isdir, [folder, *entries])):
        yield "folder", CHANGED  # A file that has gone leaves no other trace.


def _is_snapshot(folder: Path) -> bool:
    return folder.resolve().parent.name == "snapshots" and (folder / "../../blobs").is_dir()


def _contents(file: Path, since: float, *, is_snapshot: bool) -> str | None:
    """None if the snapshot's commit names it. Times are read last, so an edit during the read shows too."""
    hashes = _hashes(file)
    if is_snapshot and file.resolve().name in hashes:
        # The engine may have downloaded it just now. Its link is made last.
        return CHANGED if file.stat().st_ctime > max(since, file.lstat().st_ctime) else None
    return CHANGED if _has_changed(file, since) else hashes[0]


def _has_changed(path: Path, since: float) -> bool:
    """Goes by the time of the last change of status, which no copy or archive can set back."""
    try:
        return path.stat().st_ctime > since or _leads_elsewhere(path.absolute(), since)
    except FileNotFoundError:
        return True


def _leads_elsewhere(path: Path, since: float) -> bool:
    """Whether a link on the way was replaced, or a folder moved. Other changes of those folders are many."""
    for step in (path, *path.parents):
        status = step.lstat()
        if step.is_symlink():
            if status.st_ctime > since or _leads_elsewhere(step.parent / step.readlink(), since):
                return True
        elif status.st_ctime > max(since, status.st_mtime) and step.parent.stat().st_mtime > since:
            return True
    return False


def _entries(folder: Path) -> list[Path]:
    try:
        return [entry for entry in folder.iterdir() if not _is_passed_over(entry)]
    except (NotADirectoryError, FileNotFoundError, PermissionError):
        return []


def _is_passed_over(path: Path) -> bool:
    return any(fnmatchcase(path.name.lower(), pattern) for pattern in _PASSED_OVER)


def _hashes(file: Path) -> tuple[str, ...]:
    try:
        return _hashes_now(file)
    except (FileNotFoundError, PermissionError):
        return ("unreadable",)  # For the engine too.


def _hashes_now(file: Path) -> tuple[str, ...]:
    status = file.stat()
    if status.st_size > _MOST_BYTES:
        return (f"{status.st_size} bytes",)
    is_settled = time.time() - status.st_ctime > _LONGEST_TICK_S
    version = status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns
    return (_read if is_settled else _read.__wrapped__)(file.absolute(), version)


@functools.lru_cache(maxsize=4096)
def _read(file: Path, _version: object) -> tuple[str, ...]:
    """Its SHA-256, and its hash in Git. Hugging Face names a blob by one of the two."""
    data = file.read_bytes()
    in_git = hashlib.sha1(b"blob %d\0" % len(data) + data, usedforsecurity=False)
    return hashlib.sha256(data).hexdigest(), in_git.hexdigest()
