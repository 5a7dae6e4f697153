"""The blocks of code in a guide, for tests that follow it."""

import re
import subprocess
from pathlib import Path

_DOCS = Path(__file__).parents[2] / "docs"


def blocks(guide: str, language: str, address: str) -> list[str]:
    """With the address of a real pool in place of the guide's."""
    text = re.sub(r"10\.0\.0\.1:7001[\d.:,]*", address, (_DOCS / guide).read_text())
    return re.findall(rf"```{language}\n(.*?)\s*```", text, re.DOTALL)


def words(command: str, folder: Path) -> list[str]:
    """As a shell in that folder would pass them on."""
    printed = subprocess.check_output(["bash", "-c", f"printf '%s\\0' {command}"], cwd=folder, text=True)
    return printed.split("\0")[:-1]
