"""Puts several machines' records on one clock, by timing round trips to one of them all through the run."""

import json
import socket
import struct
import time
from pathlib import Path

import numpy

_PORT = 7300
_TIME = struct.Struct("<d")
_WINDOW_S = 10  # The quickest round trip of each such time is believed,
_SLOW = 4  # unless it took this many times the quickest of all, as it does on a congested link.


def serve(host: str, folder: Path) -> None:
    """Tells the time to whoever asks, for ever."""
    _note(folder, time.time(), 0, 0)
    with socket.socket(type=socket.SOCK_DGRAM) as server:
        server.bind((host, _PORT))
        while True:
            question, caller = server.recvfrom(_TIME.size)
            server.sendto(question + _TIME.pack(time.time()), caller)


def compare(host: str, folder: Path) -> bool:
    """Notes how far that host's clock is ahead. False if it did not answer."""
    with socket.socket(type=socket.SOCK_DGRAM) as caller:
        caller.settimeout(0.5)
        try:
            caller.connect((host, _PORT))
            caller.send(_TIME.pack(asked := time.time()))
            (theirs,) = _TIME.unpack(caller.recv(2 * _TIME.size)[_TIME.size :])
        except OSError:
            return False
    trip = time.time() - asked
    _note(folder, asked, theirs - asked - trip / 2, trip)
    return True


def _note(folder: Path, at: float, offset: float, trip: float) -> None:
    with open(folder / "clock.offsets", "a") as log:
        log.write(json.dumps({"at": at, "offset": offset, "trip": trip}) + "\n")


class Correction:
    """Turns one machine's times into the common clock's, to within `error`."""

    def __init__(self, samples: list[dict]) -> None:
        samples = sorted(samples, key=lambda sample: sample["trip"])
        best = {}
        for sample in samples:
            if sample["trip"] <= _SLOW * samples[0]["trip"]:
                best.setdefault(sample["at"] // _WINDOW_S, sample)
        self._at, self._offsets, trips = (
            numpy.array([best[window][name] for window in sorted(best)]) for name in ("at", "offset", "trip")
        )
        # Between two samples, the clock may have stepped at any moment.
        self.error = float(trips.max() / 2 + numpy.abs(numpy.diff(self._offsets)).max(initial=0))

    def __call__(self, moment: float) -> float:
        return moment + float(numpy.interp(moment, self._at, self._offsets))
