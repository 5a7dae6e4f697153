"""Offers probe and prefetch over HTTP, for routers. docs/routers.md describes the requests.

Each caller's token is tried on the pool as a client's own, so the pool alone decides what it may see.
"""

import argparse
import collections
import contextlib
import json
import os
import socket
import threading
from collections.abc import Callable, Hashable
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any, NamedTuple

from kvtarn import MAX_KEYS_PER_CALL, Client, ReadResult, Rejected
from kvtarn.engines.keys import VllmKeys

# The most keys of one call fit, in hex and at their longest.
_MOST_BODY_BYTES = 20 << 20
_MOST_CLIENTS = 64
_MOST_CONNECTIONS = 256
_IDLE_S = 60


class _Refusal(Exception):
    def __init__(self, status: HTTPStatus, reason: str) -> None:
        super().__init__(reason)
        self.status = status


class _Question(NamedTuple):
    namespace: str
    chunks: list[list[bytes]]  # The keys of each. One stands for the rest in a probe.


def _check(keys: VllmKeys, cache_salt: object) -> None:
    """Each of these would give keys that no server has, and look like a miss."""
    if keys.algorithm not in ("sha256", "sha256_cbor"):
        raise ValueError('algorithm must be "sha256" or "sha256_cbor"')
    if not 0 < keys.hash_tokens <= keys.chunk_tokens or keys.chunk_tokens % keys.hash_tokens:
        raise ValueError("hash_tokens must be positive, and chunk_tokens a multiple of it")
    if not isinstance(keys.suffixes, list) or not keys.suffixes:
        raise ValueError("suffixes must be a list of at least one")
    if not isinstance(cache_salt, str | None):
        raise TypeError("cache_salt must be a string")


def _parse(body: bytes) -> _Question:
    try:
        fields = json.loads(body)
        if isinstance(fields, dict) and fields.keys() == {"namespace", "keys"}:
            if not isinstance(fields["namespace"], str) or not isinstance(fields["keys"], list):
                raise TypeError("the namespace must be a string, and keys a list")
            return _Question(fields["namespace"], [[bytes.fromhex(key)] for key in fields["keys"]])
        if isinstance(fields, dict) and fields.keys() - {"cache_salt"} == {"vllm", "tokens"}:
            tokens, keys = fields["tokens"], VllmKeys(**fields["vllm"])
            if not isinstance(tokens, list) or not all(type(token) is int for token in tokens):
                raise TypeError("tokens must be a list of whole numbers")
            _check(keys, fields.get("cache_salt"))
            if len(tokens) // keys.chunk_tokens * len(keys.suffixes) > 64 * MAX_KEYS_PER_CALL:
                raise ValueError("the prompt has too many keys")
            return _Question(keys.namespace, keys.of_prompt(tokens, fields.get("cache_salt")))
    except (TypeError, ValueError, ArithmeticError, ImportError, RecursionError) as error:
        raise _Refusal(HTTPStatus.BAD_REQUEST, f"cannot read the request: {error}") from None
    raise _Refusal(HTTPStatus.BAD_REQUEST, 'give {"namespace", "keys"}, or {"vllm", "tokens"}')


class _Clients:
    """The latest that the pool has accepted. One that is dropped closes when its last call has ended."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._clients: collections.OrderedDict[Hashable, Client] = collections.OrderedDict()

    def probe(
        self, name: Hashable, make: Callable[[], Client], keys: list[bytes], timeout: float
    ) -> tuple[Client, ReadResult]:
        with self._lock:
            known = self._clients.get(name)
        client = known or make()
        try:
            result = client.probe(keys, timeout=timeout)
        except Rejected:
            with self._lock:
                self._clients.pop(name, None)
            raise
        with self._lock:
            if _is_answer(result):
                client = self._clients.setdefault(name, client)
                self._clients.move_to_end(name)
            if len(self._clients) > _MOST_CLIENTS:
                self._clients.popitem(last=False)
        return client, result


def _is_answer(result: ReadResult) -> bool:
    return result.count > 0 or result.stopped_by == "miss"


class _Server(ThreadingHTTPServer):
    request_queue_size = _MOST_CONNECTIONS

    def __init__(self, flags: argparse.Namespace) -> None:
        self._flags = flags
        self._callers, self._own = _Clients(), _Clients()
        self._places = threading.Semaphore(_MOST_CONNECTIONS)
        self.own_client("default").close()  # A bad setting shows at once.
        host, _, port = flags.listen.rpartition(":")
        self.address_family = socket.AF_INET6 if ":" in host else socket.AF_INET
        super().__init__((host.strip("[]"), int(port)), _Handler)

    def own_client(self, namespace: str) -> Client:
        """Each token has its own near copies, so this must have that of the server's engines."""
        token = os.environ.get("KVTARN_TOKEN")
        return Client(
            self._flags.address,
            namespace,
            timeout=self._flags.prefetch_timeout,
            token=token,
            token_file=None if token else os.environ.get("KVTARN_TOKEN_FILE"),
            tls_dir=os.environ.get("KVTARN_TLS_DIR"),
            local_node=self._flags.local_node,
        )

    def answer(self, path: str, token: str | None, question: _Question) -> dict[str, Any]:
        namespace, chunks = question
        keys, timeout = [chunk[0] for chunk in chunks], self._flags.timeout

        def connect() -> Client:
            tls_dir = os.environ.get("KVTARN_TLS_DIR")
            return Client(
                self._flags.address, namespace, token=token, tls_dir=tls_dir, threads=1, near_copies=False
            )

        if not keys:
            return {"count": 0, "in_memory": 0, "stopped_by": None}
        try:
            _, found = self._callers.probe((token, namespace), connect, keys, timeout)
        except Rejected as error:
            raise _Refusal(HTTPStatus.FORBIDDEN if token else HTTPStatus.UNAUTHORIZED, str(error)) from None
        # Only what the caller's own token has found is fetched.
        if path == "/prefetch" and found.count > 0:
            wanted = [key for chunk in chunks[: found.count] for key in chunk][:MAX_KEYS_PER_CALL]
            try:
                own, _ = self._own.probe(namespace, lambda: self.own_client(namespace), keys[:1], timeout)
            except Rejected as error:
                raise _Refusal(HTTPStatus.BAD_GATEWAY, f"this server's own token: {error}") from None
            own.prefetch(wanted, near=True)
        return {"count": found.count, "in_memory": found.in_memory, "stopped_by": found.stopped_by}

    def verify_request(self, request: Any, client_address: Any) -> bool:
        return self._places.acquire(blocking=False)

    def process_request_thread(self, request: Any, client_address: Any) -> None:
        try:
            super().process_request_thread(request, client_address)
        finally:
            self._places.release()


class _Handler(BaseHTTPRequestHandler):
    server: _Server
    protocol_version = "HTTP/1.1"
    timeout = _IDLE_S
    disable_nagle_algorithm = True

    def do_POST(self) -> None:
        try:
            status, answer = HTTPStatus.OK, self._answer()
        except _Refusal as refusal:
            status, answer = refusal.status, {"error": str(refusal)}
        except (TypeError, ValueError, IndexError) as error:  # The client's word for a bad key or namespace.
            status, answer = HTTPStatus.BAD_REQUEST, {"error": str(error)}
        body = json.dumps(answer).encode() + b"\n"
        self.send_response(status)
        self.send_header("Content-Type", "application/json")
        self.send_header("Content-Length", str(len(body)))
        if status == HTTPStatus.UNAUTHORIZED:
            self.send_header("WWW-Authenticate", "Bearer")
        if status != HTTPStatus.OK:
            self.send_header("Connection", "close")  # Its body may be unread.
        self.end_headers()
        self.wfile.write(body)

    def _answer(self) -> dict[str, Any]:
        length = self.headers.get("Content-Length", "")
        if not length.isdecimal():
            raise _Refusal(HTTPStatus.LENGTH_REQUIRED, "give a Content-Length")
        if int(length) > _MOST_BODY_BYTES:
            raise _Refusal(
                HTTPStatus.REQUEST_ENTITY_TOO_LARGE, f"a body has at most {_MOST_BODY_BYTES} bytes"
            )
        body = self.rfile.read(int(length))
        if self.path not in ("/probe", "/prefetch"):
            raise _Refusal(HTTPStatus.NOT_FOUND, "post to /probe or /prefetch")
        scheme, _, token = self.headers.get("Authorization", "Bearer").partition(" ")
        if scheme.lower() != "bearer":
            raise _Refusal(HTTPStatus.UNAUTHORIZED, "give the token as Authorization: Bearer TOKEN")
        return self.server.answer(self.path, token.strip() or None, _parse(body))

    def log_message(self, format: str, *arguments: Any) -> None:
        """A router asks for every request."""


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m kvtarn.serve", description=__doc__)
    parser.add_argument("--address", required=True, help="HOST:PORT of metadata servers, with commas between")
    parser.add_argument("--listen", default="127.0.0.1:7300", metavar="HOST:PORT", help="default %(default)s")
    parser.add_argument("--local-node", help="the storage node on this machine, if it has several")
    parser.add_argument("--timeout", type=float, default=0.5, help="seconds for a probe; default %(default)s")
    parser.add_argument("--prefetch-timeout", type=float, default=30, help="seconds; default %(default)s")
    flags = parser.parse_args()
    if not 0 < flags.timeout <= 60:
        parser.error("--timeout must be over 0 and at most 60 seconds")
    if not flags.listen.rpartition(":")[0] or not flags.listen.rpartition(":")[2].isdecimal():
        parser.error("--listen must be HOST:PORT")
    try:
        server = _Server(flags)
    except (ValueError, OverflowError, OSError) as error:
        parser.error(str(error))
    with server, contextlib.suppress(KeyboardInterrupt):
        print(f"Listening on {flags.listen.rpartition(':')[0]}:{server.server_port}", flush=True)
        server.serve_forever()


if __name__ == "__main__":
    main()
