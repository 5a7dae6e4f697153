"""Which servers may share state.

The pool cannot tell right state from wrong state of the same size, so a namespace must change with every
setting that can change the state. Nobody can list those: an engine has hundreds, and gains more each month.
So an adapter takes all of them, and leaves out only those that it knows to be harmless. A setting that nobody
has looked at then costs hits, and never an answer.

What remains are the server's *facts*. The namespace ends with their hash, and the server logs them, so that
`python -m kvtarn.engines diff` can say why two servers share nothing.
"""

import dataclasses
import enum
import hashlib
import importlib.resources
import json
import math
import os
import re
import uuid
from collections.abc import Iterator, Mapping, Sequence, Set
from fnmatch import fnmatchcase
from pathlib import PurePath
from typing import Any

from kvtarn._keys import readable
from kvtarn.engines import _files
from kvtarn.engines._cache import UNSHARED, Settings, log

Facts = dict[str, str]

_LOGGED = re.compile(r"kvtarn: the (?:namespace|seal) (\S+) stands for (\{.*\})")
_SECRET = re.compile(r"(key|token|secret|password|credentials?)$", re.IGNORECASE)
# Behind LMCache, this parts a model's name from the seal of the engine that runs it.
SEAL_MARK = "##kvtarn-"
NO_SEAL = UNSHARED
# Facts that no other server can have. A string's text begins with a quote, and merged() joins with a bar.
_CHANGED, _UNIQUE = "changed:", "unique:"
_IN_DOUBT = re.compile(rf"(^|\| )({_CHANGED}|{_UNIQUE})")
_LONGEST_SHOWN = 120
_DEEPEST = 12


def facts_of(
    settings: Mapping[str, Any],
    harmless: Sequence[str],
    aliases: Mapping[str, str] | None = None,
    since: float = math.inf,
) -> Facts:
    """Flattens nested settings to dotted names, less those that match a shell-style pattern in `harmless`.

    A value that is among `aliases` is replaced by its alias. One that is the path of a file has the file's
    contents beside it. The engine has read no such file before `since`.
    """

    def walk(name: str, value: Any, depth: int) -> Iterator[tuple[str, str]]:
        if any(fnmatchcase(name, pattern) for pattern in harmless):
            return
        if aliases and isinstance(value, str):
            value = aliases.get(value, value)
        if isinstance(value, str) and _files.CHANGED in value:
            yield name, _CHANGED + uuid.uuid4().hex
        elif (text := _as_text(value)) is not None:
            hidden = len(text) > _LONGEST_SHOWN or _SECRET.search(name)
            yield name, f"sha256:{_digest(text)}" if hidden else text
            items = value if isinstance(value, list | tuple) else [value]
            if contents := [one for item in items if (one := _files.of_file(item, since))]:
                yield from walk(f"{name}.contents", " ".join(contents), depth)
        elif depth < _DEEPEST and (parts := _parts(value)) is not None:
            for part, inner in parts.items():
                yield from walk(f"{name}.{part}", inner, depth + 1)
        else:
            yield name, _UNIQUE + uuid.uuid4().hex

    return {name: text for top, value in settings.items() for name, text in walk(top, value, 0)}


def model_name(settings: Settings, path: str, served_name: str) -> str:
    """Two models may share a configuration and a revision, so the path counts unless it is vouched for."""
    return served_name if "model" in settings.harmless else path


def merged(workers: Sequence[Facts]) -> Facts:
    """However many workers there are, they make the same facts if they agree."""
    names = {name for facts in workers for name in facts}
    return {name: " | ".join(sorted({str(facts.get(name)) for facts in workers})) for name in names}


def harmless(package: str, vouched_for: Sequence[str]) -> list[str]:
    """The patterns in an adapter's harmless.txt, and those that the operator vouches for."""
    text = (importlib.resources.files(package) / "harmless.txt").read_text()
    patterns, section = list(vouched_for), ""
    for word in re.sub(r"#.*", "", text).split():
        if word.startswith("["):
            section = word[1:-1]
        else:
            patterns.append(f"{section}.{word}" if section else word)
    return patterns


def environment(*prefixes: str) -> dict[str, str]:
    """The variables that an engine reads beside its configuration."""
    return {name: value for name, value in os.environ.items() if name.startswith(prefixes)}


def namespace(settings: Settings, engine: str, model: str, facts: Facts) -> str:
    """Reads like "chat/Llama-3.1-8B/vllm/3f9c...". Only the tenant's part stays the same through upgrades."""
    text = json.dumps(facts | {"model": model, "revision": str(settings.revision)}, sort_keys=True)
    name = "/".join([settings.tenant, readable(model), engine, _mark(facts) + _digest(text)])
    # A warning, because engines show nothing less from a logger that is not their own.
    log.warning("kvtarn: the namespace %s stands for %s", name, text)
    return name


def seal(engine: str, model: str, facts: Facts) -> str:
    """Stands for an engine's facts in the keys of a cache that lies between it and the pool."""
    text = json.dumps(facts, sort_keys=True)
    digest = _mark(facts) + _digest(text)
    log.warning(
        "kvtarn: the seal %s stands for %s", "/".join(["lmcache", readable(model), engine, digest]), text
    )
    return digest


def _mark(facts: Facts) -> str:
    """What keeps a server out of the pool, if no other could ever read its state. It logs why."""
    doubts = {name: found[2] for name, text in facts.items() if (found := _IN_DOUBT.search(text))}
    for name, doubt in doubts.items():
        why = "changed while this server was starting" if doubt == _CHANGED else "cannot be compared"
        log.error("kvtarn: %s %s, so it shares nothing until it restarts. See docs/engines.md", name, why)
    return f"{UNSHARED}-" if doubts else ""


def logged_facts(log_text: str) -> Facts:
    """The facts that a server's log gave last. Where each rank has a namespace, those of the lowest rank."""
    lines = [(name.split("/"), json.loads(text)) for name, text in _LOGGED.findall(log_text)]
    if not lines:
        raise ValueError("it has no line 'kvtarn: the namespace ... stands for ...'")
    name, facts = min(reversed(lines), key=lambda line: line[1].get("rank", ""))
    return facts | {"tenant": name[0], "engine": name[2]}


def _as_text(value: Any) -> str | None:
    """A form that is the same in every process, for a value that has no parts worth naming."""
    if value is None or isinstance(value, bool | int | float | str | bytes | PurePath | enum.Enum):
        return repr(value)
    if isinstance(value, type):
        return f"{value.__module__}.{value.__qualname__}"
    if type(value).__module__ == "torch" and type(value).__name__ in ("dtype", "device"):
        return str(value)
    if isinstance(value, Sequence | Set):
        items = [_as_text(item) for item in value]
        if None not in items:
            return f"[{', '.join(sorted(items) if isinstance(value, Set) else items)}]"
    return None


def _parts(value: Any) -> Mapping[Any, Any] | None:
    if isinstance(value, Mapping):
        return value
    if isinstance(value, Sequence):
        return dict(enumerate(value))
    if hasattr(value, "to_diff_dict"):  # A model's configuration, from transformers.
        return value.to_dict()
    if dataclasses.is_dataclass(value):
        fields = {field.name: getattr(value, field.name, None) for field in dataclasses.fields(value)}
    elif hasattr(value, "__struct_fields__"):
        fields = {name: getattr(value, name) for name in value.__struct_fields__}
    elif getattr(value, "__dict__", None) and not callable(value):
        fields = {"class": type(value), **vars(value)}
    else:
        return None
    return {name: field for name, field in fields.items() if field is not None}


def _digest(text: str) -> str:
    return hashlib.sha256(text.encode()).hexdigest()[:32]
