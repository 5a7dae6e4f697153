"""`kvtarn put KEY -` stores other bytes than its standard input holds, and says "stored".

It opens /dev/stdin anew, and does not read descriptor 0. For a file, that begins again at its first byte.
A shell reads a key from a file's first line, and leaves the rest to `put`. Passes if `get` gives the rest,
as `cat` does in the same place. In `control` the rest comes through `cat` and a pipe.
"""

import subprocess
import sys
from typing import Any

from harness import BINARY
from lib import new_pool
from verdict import verdict

pool = new_pool(nodes=2)
record = pool.dir / "record"
record.write_text("the-key\nthe object's bytes")


def after_first_line(command: Any) -> Any:
    with record.open() as file:
        shell = ["sh", "-c", f"read key; {command}", BINARY, pool.dir]
        return subprocess.check_output(shell, stdin=file, text=True)  # type: ignore[arg-type]


given = after_first_line("cat -")
told = after_first_line(("cat | " if "control" in sys.argv else "") + '"$0" put --dir "$1" "$key" -')
assert told == "stored\n"
read = pool.run("get", "the-key").stdout
verdict(read != given, f"put was given {given!r} and said stored, and get gives {read!r}")
