"""Shows why two inference servers share no state, from their logs. Exits with 1 if they differ."""

import argparse
import sys
from pathlib import Path

from kvtarn.engines._identity import logged_facts


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m kvtarn.engines", description=__doc__)
    parser.add_argument("command", choices=["diff"])
    parser.add_argument("logs", nargs=2, type=Path, metavar="LOG", help="a log that has a server's start")
    logs = parser.parse_args().logs
    servers = []
    for log in logs:
        try:
            servers.append(logged_facts(log.read_text(errors="replace")))
        except (OSError, ValueError) as error:
            parser.error(f"{log}: {error}")

    first, second = servers
    differing = sorted(name for name in first.keys() | second.keys() if first.get(name) != second.get(name))
    for name in differing:
        print(name)
        for log, facts in zip(logs, servers, strict=True):
            print(f"    {log}: {facts.get(name, 'not set')}")
    if not differing:
        print("Both servers use the same namespace.")
    return 1 if differing else 0


if __name__ == "__main__":
    sys.exit(main())
