"""What a peer with no credential can do to a port with TLS. Python's `ssl` cannot, so this calls libssl."""

import contextlib
import ctypes
import socket
from collections.abc import Iterator

_ssl = ctypes.CDLL("libssl.so.3")
for _name in ("TLS_client_method", "SSL_CTX_new", "SSL_new", "BIO_new", "BIO_s_mem"):
    getattr(_ssl, _name).restype = type("Pointer", (ctypes.c_void_p,), {})
_CONTEXT = _ssl.SSL_CTX_new(_ssl.TLS_client_method())
_SET_GROUPS_LIST = 92


def connect(address: str) -> socket.socket:
    """From another IP address than the pool's, as if from another machine."""
    host, _, port = address.rpartition(":")
    return socket.create_connection((host, int(port)), timeout=60, source_address=("127.0.0.2", 0))


class Stranger:
    """One connection. Records pile up until `flush`, so that thousands can arrive at once."""

    def __init__(self, address: str, group: str = "X25519") -> None:
        self._socket = connect(address)
        self._session = _ssl.SSL_new(_CONTEXT)
        self._in, self._out = _ssl.BIO_new(_ssl.BIO_s_mem()), _ssl.BIO_new(_ssl.BIO_s_mem())
        self._buffer = ctypes.create_string_buffer(1 << 16)
        _ssl.SSL_set_bio(self._session, self._in, self._out)
        _ssl.SSL_ctrl(self._session, _SET_GROUPS_LIST, ctypes.c_long(0), group.encode())
        _ssl.SSL_set_connect_state(self._session)

    def shake_hands(self) -> bool:
        while _ssl.SSL_do_handshake(self._session) != 1:
            if not self.flush() or not self._receive():
                return False
        return self.flush()

    def update_keys(self, times: int) -> None:
        for _ in range(times):
            _ssl.SSL_key_update(self._session, 1)  # And asks the server to do the same.
            _ssl.SSL_do_handshake(self._session)

    def write(self, data: bytes) -> None:
        _ssl.SSL_write(self._session, data, len(data))

    def records(self) -> bytes:
        """Takes what `flush` would send."""
        records = []
        while (size := _ssl.BIO_read(self._out, self._buffer, len(self._buffer))) > 0:
            records.append(self._buffer[:size])
        return b"".join(records)

    def flush(self) -> bool:
        with contextlib.suppress(ConnectionError):
            self._socket.sendall(self.records())
            return True
        return False

    def read(self) -> bytes:
        """Nothing if the server hangs up."""
        while (size := _ssl.SSL_read(self._session, self._buffer, len(self._buffer))) <= 0:
            if not self._receive():
                return b""
        return self._buffer[:size]

    def _receive(self) -> bool:
        with contextlib.suppress(ConnectionError):
            data = self._socket.recv(1 << 16)
            return _ssl.BIO_write(self._in, data, len(data)) > 0
        return False

    def close(self) -> None:
        _ssl.SSL_free(self._session)
        self._socket.close()


@contextlib.contextmanager
def stranger(address: str, group: str = "X25519") -> Iterator[Stranger]:
    with contextlib.closing(Stranger(address, group)) as peer:
        yield peer


def replay_hello(address: str, group: str, connections: int) -> None:
    """Opens so many connections, and makes the server do its half of a handshake on each."""
    with stranger(address, group) as peer:
        _ssl.SSL_do_handshake(peer._session)
        hello = peer.records()
    with contextlib.ExitStack() as stack:
        links = [stack.enter_context(connect(address)) for _ in range(connections)]
        for step in (lambda link: link.sendall(hello), lambda link: link.recv(1)):
            for link in links:
                with contextlib.suppress(ConnectionError):
                    step(link)
