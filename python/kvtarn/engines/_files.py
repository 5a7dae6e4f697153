"""Names files by their contents. The rule:

    A path names nothing, since the file behind it can be edited. Every file counts, but for those that are
    known not to reach a model. Weights count only by a sample, so the revision must name them too.

So a file that nobody has thought of costs hits, and never an answer.

An engine reads its files some time before an adapter can. So each function takes `since`, a time before the
engine's first read, and gives CHANGED in place of the contents of a file that may have been another then.
"""

import functools
import hashlib
import itertools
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
_PASSED_OVER = f"{_FOR_PEOPLE} {_LEFT_BY_TOOLS} {_BEFORE_THE_TOKENS}"
_ROLES_WITHOUT_WEIGHTS = ("tokenizer", "hf_config_path")
# A larger file can only be weights. The largest tokenizers have an eighth of this.
_MOST_BYTES = 256 << 20
# Even a fine-tuning that leaves nine tenths of a file alone shows in so many pages, 999 times in 1,000.
_SAMPLES, _SAMPLE_BYTES = 64, 4096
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
    return {
        role: _of_model(source, download_dir, since, with_weights=role not in _ROLES_WITHOUT_WEIGHTS)
        for source, role in roles.items()
    }


def of_words(words: list[str], since: float = math.inf) -> dict[str, dict[str, str]]:
    """The files and the models that the words of a command line name, at any revision that it names."""
    revisions = [None, *(word for flag, word in itertools.pairwise(words) if flag.endswith("revision"))]
    named = [Source(word, one) for word in words if not _is_other_thing(word) for one in revisions]
    return of_models({"@".join(filter(None, source)): source for source in named}, None, since)


def configurations(model: str) -> list[Path]:
    """The config.json in a model's folder, or those of all its commits in Hugging Face's cache."""
    from huggingface_hub import constants, file_download  # Every engine has it, and this package does not.

    if os.path.isdir(model):
        return [Path(model, "config.json")]
    name = file_download.repo_folder_name(repo_id=model, repo_type="model")
    return list(Path(constants.HF_HUB_CACHE, name).glob("snapshots/*/config.json"))


def of_file(path: object, since: float = math.inf) -> str | None:
    """None unless this is the path of a file."""
    if not isinstance(path, str | os.PathLike) or not os.path.isfile(path):
        return None
    contents = _hashes(Path(path))[0]
    return CHANGED if _has_changed(Path(path), since) else contents


def _is_other_thing(word: str) -> bool:
    if os.path.isdir(word):
        return not any(os.path.isfile(os.path.join(word, name)) for name in _MARKERS)
    return _matches(Path(word), _PASSED_OVER)


def _of_model(
    source: Source, download_dir: str | None, since: float, *, with_weights: bool
) -> dict[str, str]:
    name = str(source.name)
    if contents := of_file(name, since):
        return {"contents": contents}
    folders = [Path(name)] if os.path.isdir(name) else _snapshots(source, download_dir)
    found: dict[str, set[str]] = {}
    for folder in folders:
        for file, contents in _of_folder(folder, since, with_weights=with_weights):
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


def _of_folder(folder: Path, since: float, *, with_weights: bool) -> Iterator[tuple[str, str]]:
    """A snapshot in Hugging Face's cache has only what someone has asked for, which differs between machines.
    Its commit names all of its files, but for edited ones, which no longer have their blobs' hashes."""
    is_snapshot = _is_snapshot(folder)
    entries = _entries(folder, with_weights=with_weights and not is_snapshot)
    for entry in entries:
        for file in filter(os.path.isfile, [entry, *_entries(entry)]):
            if contents := _contents(file, since, is_snapshot=is_snapshot):
                yield str(file.relative_to(folder)), contents
    if is_snapshot:
        # Another download has brought this commit, or led a branch to it. The engine may have had another.
        commit = folder.resolve().name
        is_new = all(entry.lstat().st_ctime > since for entry in entries)
        branches = filter(os.path.isfile, (folder / "../../refs").rglob("*"))
        is_new |= any(one.stat().st_ctime > since and one.read_text() == commit for one in branches)
        has_moved = is_new and len(_entries(folder.resolve().parent)) > 1
        yield "commit", CHANGED if has_moved else commit
    elif any(_has_changed(one, since) for one in filter(os.path.isdir, [folder, *entries])):
        yield "folder", CHANGED  # A file that has gone leaves no other trace.


def _is_snapshot(folder: Path) -> bool:
    return folder.resolve().parent.name == "snapshots" and (folder / "../../blobs").is_dir()


def _contents(file: Path, since: float, *, is_snapshot: bool) -> str | None:
    """None if the snapshot's commit names it. Times are read last, so an edit during the read shows too."""
    hashes = _hashes(file, 0 if _matches(file, _WEIGHTS) else _MOST_BYTES)
    # Only the first link has the hash for its name. A blob from Xet is a link again.
    if is_snapshot and file.is_symlink() and file.readlink().name in hashes:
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


def _entries(folder: Path, *, with_weights: bool = False) -> list[Path]:
    passed_over = _PASSED_OVER if with_weights else f"{_PASSED_OVER} {_WEIGHTS}"
    try:
        return [entry for entry in folder.iterdir() if not _matches(entry, passed_over)]
    except (NotADirectoryError, FileNotFoundError, PermissionError):
        return []


def _matches(path: Path, patterns: str) -> bool:
    return any(fnmatchcase(path.name.lower(), pattern) for pattern in patterns.split())


def _hashes(file: Path, most_bytes: int = _MOST_BYTES) -> tuple[str, ...]:
    try:
        return _hashes_now(file, most_bytes)
    except (FileNotFoundError, PermissionError):
        return ("unreadable",)  # For the engine too.


def _hashes_now(file: Path, most_bytes: int) -> tuple[str, ...]:
    status = file.stat()
    is_settled = time.time() - status.st_ctime > _LONGEST_TICK_S
    version = status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns
    read = _sample if status.st_size > most_bytes else _read
    return (read if is_settled else read.__wrapped__)(file.absolute(), version)


@functools.lru_cache(maxsize=4096)
def _sample(file: Path, _version: object) -> tuple[str, ...]:
    size = file.stat().st_size
    with file.open("rb") as opened:
        pages = [os.pread(opened.fileno(), _SAMPLE_BYTES, size * n // _SAMPLES) for n in range(_SAMPLES)]
    return (f"{size} bytes, sampled as {hashlib.sha256(b''.join(pages)).hexdigest()}",)


@functools.lru_cache(maxsize=4096)
def _read(file: Path, _version: object) -> tuple[str, ...]:
    """Its SHA-256, and its hash in Git. Hugging Face names a blob by one of the two."""
    data = file.read_bytes()
    in_git = hashlib.sha1(b"blob %d\0" % len(data) + data, usedforsecurity=False)
    return hashlib.sha256(data).hexdigest(), in_git.hexdigest()
