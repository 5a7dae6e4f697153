"""No setting in vLLM's harmless.txt separates servers by way of another."""

import dataclasses
from fnmatch import fnmatchcase
from pathlib import Path
from typing import Any

import vllm
from edits import new_llama
from harmless_flags import effects
from kvtarn.engines import _identity
from kvtarn.engines.vllm._settings import settings_of
from test_vllm_refusals import configured
from vllm.utils.argparse_utils import FlexibleArgumentParser

HARMLESS = _identity.harmless("kvtarn.engines.vllm", [])


def harmless_fields(config: Any) -> set[str]:
    found = set()
    for name, section in vars(config).items():
        for field in dataclasses.fields(section) if dataclasses.is_dataclass(section) else ():
            if any(fnmatchcase(name, one) or fnmatchcase(f"{name}.{field.name}", one) for one in HARMLESS):
                found.add(field.name)
    return found


def test_no_harmless_flag_changes_a_fact(tmp_path: Path) -> None:
    model = new_llama(tmp_path / "model")
    # A tokenizer counts by its files, and the level of logs would outlast this test.
    names = harmless_fields(configured(model)) - {"tokenizer", "tokenizer_revision", "log_level"}
    flags = [
        flag for flag in vllm.EngineArgs.add_cli_args(FlexibleArgumentParser())._actions if flag.dest in names
    ]
    changed = effects(
        flags, lambda **given: _identity.facts_of(settings_of(configured(model, **given)), HARMLESS)
    )
    assert len(changed) > 60
    assert {flag: names for flag, names in changed.items() if names} == {}
