"""Starts and ends a machine's programs. All of them die with the thread that started them."""

import subprocess
import time
from collections.abc import Iterable, Mapping
from pathlib import Path

Program = subprocess.Popen[bytes]


def flags(settings: Mapping[str, object]) -> list[str]:
    return [f"--{name}={value}" for name, value in settings.items()]


def start(command: Iterable[object], log: Path) -> Program:
    with log.open("a") as errors:
        words = ["setpriv", "--pdeathsig=KILL", *map(str, command)]
        return subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=errors)


def kill(programs: list[Program]) -> None:
    for program in programs:
        program.kill()
    for program in programs:
        program.wait()


def shell(script: str, within: Iterable[str] = ()) -> None:
    subprocess.run([*within, "sh", "-e"], input=script, text=True, check=True)


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))
