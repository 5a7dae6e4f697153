"""A TCP relay that can hold a transfer at an exact byte, so that a test can act in mid-Put or mid-Get."""

import contextlib
import itertools
import math
import socket
import threading


class Valve:
    def __init__(self, target: str, listen: tuple[str, int] = ("127.0.0.1", 0)) -> None:
        host, _, port = target.rpartition(":")
        self.target = (host, int(port))
        self._listener = socket.create_server(listen)
        self.address = f"{listen[0]}:{self._listener.getsockname()[1]}"
        self._changed = threading.Condition()
        self._held = threading.Event()
        self.tapes: dict[tuple[socket.socket, str], bytearray] | None = None
        """Set it to {}, and it keeps what each connection has "sent" and "received"."""
        self.protocols_behind = 0
        """Set it, and on new connections each side takes the target's protocol to be so much older."""
        self.hangs_up_on: set[int] = set()
        """The connections, counted from 1, that are closed at once."""
        self.release()
        threading.Thread(target=self._accept, daemon=True).start()

    def hold(
        self, *, sent: float = math.inf, received: float = math.inf, replies_after: float = math.inf
    ) -> None:
        """Sets limits for each connection, counted from now.

        It may send `sent` bytes to the target and receive `received`; and once it has sent `replies_after`,
        it receives nothing.
        """
        with self._changed:
            self._limits = {"sent": sent, "received": received}
            self._replies_after = replies_after
            self._counts: dict[tuple[socket.socket, str], int] = {}
            self._held.clear()
            self._changed.notify_all()

    def release(self) -> None:
        self.hold()

    def wait_until_holding(self, timeout: float = 60) -> None:
        assert self._held.wait(timeout), "no connection reached the valve's limit"

    def close(self) -> None:
        self.release()
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()

    def _accept(self) -> None:
        with contextlib.suppress(OSError):
            for number in itertools.count(1):
                caller, _ = self._listener.accept()
                if number in self.hangs_up_on:
                    caller.close()
                    continue
                threading.Thread(target=self._relay, args=(caller,), daemon=True).start()

    def _relay(self, caller: socket.socket) -> None:
        with caller, contextlib.suppress(OSError), socket.create_connection(self.target) as callee:
            for end in (caller, callee):
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            back = threading.Thread(target=self._pump, args=(caller, "received", callee, caller), daemon=True)
            back.start()
            self._pump(caller, "sent", caller, callee)
            back.join()

    def _pump(self, caller: socket.socket, way: str, source: socket.socket, sink: socket.socket) -> None:
        shift = self.protocols_behind * (1 if way == "sent" else -1)
        with contextlib.suppress(OSError):
            # A Hello or a Welcome begins with its length, a tag and its version.
            if shift and (head := source.recv(6, socket.MSG_WAITALL)):
                sink.sendall(head[:-1] + bytes([head[-1] + shift]))
            while data := memoryview(source.recv(1 << 20)):
                if self.tapes is not None:
                    self.tapes.setdefault((caller, way), bytearray()).extend(data)
                while data:
                    count = self._allow(caller, way, len(data))
                    sink.sendall(data[:count])
                    data = data[count:]
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def _allow(self, caller: socket.socket, way: str, wanted: int) -> int:
        """Blocks until some of the bytes may pass, and says how many."""
        with self._changed:
            while True:
                passed = self._counts.get((caller, way), 0)
                muted = way == "received" and self._counts.get((caller, "sent"), 0) >= self._replies_after
                if (count := min(wanted, self._limits[way] - passed)) > 0 and not muted:
                    self._counts[caller, way] = passed + count
                    return count
                self._held.set()
                self._changed.wait()
