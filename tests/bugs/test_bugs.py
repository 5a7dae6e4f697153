"""Runs each case of cases.txt, and expects of it what that file says."""

import re
import subprocess
from pathlib import Path

import pytest

HERE = Path(__file__).parent
TOP = HERE.parents[1]
CASES = [line.split() for line in (HERE / "cases.txt").read_text().splitlines() if line and line[0] != "#"]
BY_HAND = {
    "failover_at_full_load",
    "metadata_overload",
    "old_failures_choose_neighbour",
    "slow_name_clears_neighbour",
}


class BugShows(Exception):
    """The script's verdict. One that breaks has shown nothing, and fails even where its bug is open."""


def as_parameter(state, *command):
    marks = {
        "fixed": (),
        "open": pytest.mark.xfail(raises=BugShows, strict=True, reason="an open bug"),
        "limit": pytest.mark.xfail(raises=BugShows, strict=True, reason="a proved limit"),
        "open-at-times": pytest.mark.xfail(raises=BugShows, reason="an open bug that needs luck to show"),
    }
    return pytest.param(command, marks=marks[state], id="-".join(command))


@pytest.mark.parametrize("command", [as_parameter(*case) for case in CASES])
def test_the_bug_does_not_show(command):
    ran = subprocess.run(
        [HERE / "one", *command],
        cwd=TOP,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        errors="replace",
    )
    print(ran.stdout[-4000:])
    if ran.returncode == 1 and (figure := re.search("^DEFECT: (.*)", ran.stdout, re.MULTILINE)):
        raise BugShows(figure[1])
    assert ran.returncode == 0, "the script reached no verdict"


def test_every_script_is_run():
    scripts = {
        path.stem
        for path in HERE.glob("*.py")
        if re.search("\n(from verdict import|runpy)", path.read_text())
    }
    assert scripts == {name for _, name, *_ in CASES} | BY_HAND


def scripts_linked_from(text: str) -> set[str]:
    return set(re.findall(r"\((?:\.\./)?tests/bugs/(\w+)\.py\)", text))


def test_the_known_issues_list_the_open_bugs_and_no_others():
    section = (TOP / "README.md").read_text().partition("\n## Known issues\n")[2].partition("\n## ")[0]
    listed = scripts_linked_from(section + (TOP / "docs/known-issues.md").read_text())
    assert listed - BY_HAND == {name for state, name, *_ in CASES if state.startswith("open")}


def test_the_promises_or_the_upgrade_notes_state_each_limit() -> None:
    stated = scripts_linked_from(
        (TOP / "docs/promises.md").read_text() + (TOP / "docs/upgrades.md").read_text()
    )
    assert stated >= {name for state, name, *_ in CASES if state == "limit"}
