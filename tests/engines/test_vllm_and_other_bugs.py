"""Runs the cases of bugs/cases.txt that are for this vLLM, and expects what that file says. It needs root."""

import os
import re
import subprocess
from pathlib import Path
from typing import Any

import pytest
import vllm

BUGS = Path(__file__).parent / "bugs"
CASES = [line.split() for line in (BUGS / "cases.txt").read_text().splitlines() if line and line[0] != "#"]
THIS_VLLM = "cpu" if vllm.__version__.startswith("0.32.") else "newest"


class BugShowsError(Exception):
    """The script's verdict. One that breaks has shown nothing, and fails even where its bug is open."""


MARKS: dict[str, Any] = {
    "fixed": (),
    "open": pytest.mark.xfail(raises=BugShowsError, strict=True, reason="an open bug"),
}


@pytest.mark.parametrize(
    "command",
    [
        pytest.param(command, marks=MARKS[state], id="-".join(command))
        for state, version, *command in CASES
        if version in (THIS_VLLM, "both")
    ],
)
def test_the_bug_does_not_show(command: list[str]) -> None:
    variables = {name: value for name, value in os.environ.items() if name != "VLLM"}
    variables |= {"VLLM": "newest"} if THIS_VLLM == "newest" else {}
    ran = subprocess.run(
        [BUGS / "one", *command],
        cwd=BUGS.parents[2],
        env=variables,
        capture_output=True,
        text=True,
        check=False,
    )
    print(ran.stdout[-4000:], ran.stderr[-8000:])
    if ran.returncode == 1 and (figure := re.search("^DEFECT: (.*)", ran.stdout, re.MULTILINE)):
        raise BugShowsError(figure[1])
    assert ran.returncode == 0, "the script reached no verdict"


def test_every_script_is_run() -> None:
    scripts = {path.stem for path in BUGS.glob("*.py") if "\nfrom verdict import" in path.read_text()}
    assert scripts == {name for _, version, name, *_ in CASES if version in ("cpu", "newest", "both")}
