"""Offers probe and prefetch over HTTP, for routers. docs/routers.md describes the requests.

Each caller's token is tried on the pool as a client's own, so the pool alone decides what it may see.
"""

import argparse
import collections
import contextlib
import dataclasses
import http.client
import itertools
import json
import os
import socket
import threading
import time
from collections.abc import Callable, Hashable, Iterator
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any, NamedTuple, cast

from kvtarn import MAX_KEYS_PER_CALL, Client, ReadResult, Rejected
from kvtarn.engines.keys import VllmKeys

# The most keys of one call fit, in hex and at their longest.
_MOST_BODY_BYTES = 20 << 20
_MOST_BYTES_OF_ALL_BODIES = 2 * _MOST_BODY_BYTES
_OWN_BODY_BYTES = 64 << 10  # So much of each body needs none of that room.
_LARGE_BODY_S = 10  # The rest must arrive so soon, since others may need its room.
_MOST_HEADER_BYTES = 64 << 10
_MOST_BRACKETS = 4096  # A request needs four. Each takes thirty times its size once it is parsed.
_MOST_HASHES = 16 * MAX_KEYS_PER_CALL
_MOST_HASH_BYTES = 64
_MOST_SUFFIX_BYTES = 256
_MOST_CLIENTS = 64
_MOST_UNTRIED_CLIENTS = 8
_MOST_CONNECTIONS = 256
_IDLE_S = 60
# The pool says this only to a caller who has proved that its token is one of the pool's.
_OUT_OF_SCOPE = "this token is not for that namespace"


class _Refusal(Exception):
    def __init__(self, status: HTTPStatus, reason: str) -> None:
        super().__init__(reason)
        self.status = status


class _Question(NamedTuple):
    namespace: str
    chunks: list[bytes]
    suffixes: list[bytes]  # A chunk has a key for each. The first stands for the rest in a probe.

    def keys(self, chunks: int) -> list[bytes]:
        every = (chunk + suffix for chunk in self.chunks[:chunks] for suffix in self.suffixes)
        return list(itertools.islice(every, MAX_KEYS_PER_CALL))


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


def _about_prompt(keys: VllmKeys, tokens: object, cache_salt: Any) -> _Question:
    if not isinstance(tokens, list) or not all(type(token) is int for token in tokens):
        raise TypeError("tokens must be a list of whole numbers")
    _check(keys, cache_salt)
    if len(tokens) // keys.chunk_tokens > MAX_KEYS_PER_CALL or len(tokens) // keys.hash_tokens > _MOST_HASHES:
        raise ValueError(f"a prompt has at most {MAX_KEYS_PER_CALL} chunks and {_MOST_HASHES} hashes")
    if len(keys.first_hash) > 2 * _MOST_HASH_BYTES:
        raise ValueError(f"first_hash has at most {_MOST_HASH_BYTES} bytes")
    if len(keys.suffixes) > MAX_KEYS_PER_CALL or max(map(len, keys.suffixes)) > 2 * _MOST_SUFFIX_BYTES:
        raise ValueError(f"give at most {MAX_KEYS_PER_CALL} suffixes, of at most {_MOST_SUFFIX_BYTES} bytes")
    chunks = dataclasses.replace(keys, suffixes=[""]).of_prompt(tokens, cache_salt)
    return _Question(keys.namespace, [chunk for (chunk,) in chunks], list(map(bytes.fromhex, keys.suffixes)))


def _parse(body: bytearray) -> _Question:
    try:
        if body.count(b"[") + body.count(b"{") > _MOST_BRACKETS:
            raise ValueError("it has too many brackets")
        fields = json.loads(body)
        if isinstance(fields, dict) and fields.keys() == {"namespace", "keys"}:
            if not isinstance(fields["namespace"], str) or not isinstance(fields["keys"], list):
                raise TypeError("the namespace must be a string, and keys a list")
            if len(fields["keys"]) > MAX_KEYS_PER_CALL:
                raise ValueError(f"give at most {MAX_KEYS_PER_CALL} keys")
            return _Question(fields["namespace"], list(map(bytes.fromhex, fields["keys"])), [b""])
        if isinstance(fields, dict) and fields.keys() - {"cache_salt"} == {"vllm", "tokens"}:
            return _about_prompt(VllmKeys(**fields["vllm"]), fields["tokens"], fields.get("cache_salt"))
    except (TypeError, ValueError, ArithmeticError, ImportError, RecursionError) as error:
        raise _Refusal(HTTPStatus.BAD_REQUEST, f"cannot read the request: {error}") from None
    raise _Refusal(HTTPStatus.BAD_REQUEST, 'give {"namespace", "keys"}, or {"vllm", "tokens"}')


class _Latest:
    """Keeps the values of so many names, and drops the least recently used."""

    def __init__(self, most: int) -> None:
        self._lock, self._most = threading.Lock(), most
        self._values: collections.OrderedDict[Hashable, Any] = collections.OrderedDict()

    def get(self, name: Hashable) -> Any:
        with self._lock:
            return self._values.get(name)

    def keep(self, name: Hashable, value: Any) -> Any:
        """Gives the one that it keeps, which may be from before."""
        with self._lock:
            value = self._values.setdefault(name, value)
            self._values.move_to_end(name)
            if len(self._values) > self._most:
                self._values.popitem(last=False)
            return value

    def drop(self, name: Hashable) -> None:
        with self._lock:
            self._values.pop(name, None)


class _Clients:
    """The latest that the pool has accepted. One that is dropped closes when its last call has ended.

    A new one may need longer to find the pool than a probe waits. So a few of those are kept too, and are
    tried in the background: the next request for one may come only after others have taken its place.
    """

    def __init__(self) -> None:
        self._accepted, self._untried = _Latest(_MOST_CLIENTS), _Latest(_MOST_UNTRIED_CLIENTS)
        self._trials = threading.Semaphore(_MOST_UNTRIED_CLIENTS)

    def probe(
        self, name: Hashable, make: Callable[[], Client], keys: list[bytes], timeout: float
    ) -> tuple[Client, ReadResult]:
        untried = self._untried.get(name)  # First, since a trial may be moving it to the others.
        accepted = self._accepted.get(name)
        client = accepted or self._untried.keep(name, untried or make())
        try:
            result = client.probe(keys, timeout=timeout)
        except Rejected:
            self._accepted.drop(name)
            self._untried.drop(name)
            raise
        if _is_answer(result):
            client = self._accept(name, client)
        elif not (accepted or untried) and self._trials.acquire(blocking=False):
            threading.Thread(target=self._try, args=(name, client, keys[:1]), daemon=True).start()
        return client, result

    def _accept(self, name: Hashable, client: Client) -> Client:
        kept: Client = self._accepted.keep(name, client)
        self._untried.drop(name)
        return kept

    def _try(self, name: Hashable, client: Client, keys: list[bytes]) -> None:
        try:
            deadline = time.monotonic() + _IDLE_S
            while (left := deadline - time.monotonic()) > 0:
                if _is_answer(client.probe(keys, timeout=left)):
                    self._accept(name, client)
                    return
                time.sleep(0.1)
        except Rejected as error:
            if _OUT_OF_SCOPE in str(error):  # Its token is the pool's, as its next request must learn.
                self._accept(name, client)
        finally:
            self._trials.release()


class _Room:
    """The memory that large bodies share. Each takes its room at once, or they could jam each other."""

    def __init__(self) -> None:
        self._free, self._changed = _MOST_BYTES_OF_ALL_BODIES, threading.Condition()

    @contextlib.contextmanager
    def holding(self, size: int, patience_s: float) -> Iterator[None]:
        with self._changed:
            if not self._changed.wait_for(lambda: self._free >= size, patience_s):
                raise _Refusal(HTTPStatus.SERVICE_UNAVAILABLE, "too many large requests are under way")
            self._free -= size
        try:
            yield
        finally:
            with self._changed:
                self._free += size
                self._changed.notify_all()


def _is_answer(result: ReadResult) -> bool:
    return result.count > 0 or result.stopped_by == "miss"


def _refusal_of(token: str | None, error: Rejected) -> _Refusal:
    return _Refusal(HTTPStatus.FORBIDDEN if token else HTTPStatus.UNAUTHORIZED, str(error))


def _report(found: ReadResult) -> dict[str, Any]:
    return {"count": found.count, "in_memory": found.in_memory, "stopped_by": found.stopped_by}


class _Server(ThreadingHTTPServer):
    request_queue_size = _MOST_CONNECTIONS

    def __init__(self, flags: argparse.Namespace) -> None:
        self._flags = flags
        self._callers, self._own = _Clients(), _Clients()
        self._tokens = _Latest(_MOST_CLIENTS)  # Those that have proved to be the pool's.
        self.room, self.patience_s = _Room(), flags.timeout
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

    def _probe_as(self, token: str | None, namespace: str, keys: list[bytes], timeout: float) -> ReadResult:
        def connect() -> Client:
            tls_dir = os.environ.get("KVTARN_TLS_DIR")
            return Client(
                self._flags.address, namespace, token=token, tls_dir=tls_dir, threads=1, near_copies=False
            )

        try:
            return self._callers.probe((token, namespace), connect, keys, timeout)[1]
        except Rejected as error:
            if _OUT_OF_SCOPE not in str(error):
                self._tokens.drop(token)
            raise

    def check_token(self, token: str | None) -> ReadResult | None:
        """Raises unless it is one of the pool's, for whichever namespace. If the pool is silent, says how."""
        if not self._tokens.get(token):
            try:
                if not _is_answer(found := self._probe_as(token, "default", [b"any"], self._flags.timeout)):
                    return found
            except Rejected as error:
                if _OUT_OF_SCOPE not in str(error):
                    raise _refusal_of(token, error) from None
        self._tokens.keep(token, True)
        return None

    def answer(self, path: str, token: str | None, question: _Question, spent_s: float) -> dict[str, Any]:
        namespace, timeout = question.namespace, max(self._flags.timeout - spent_s, 0.001)
        if not (keys := [chunk + question.suffixes[0] for chunk in question.chunks]):
            return {"count": 0, "in_memory": 0, "stopped_by": None}
        try:
            found = self._probe_as(token, namespace, keys, timeout)
        except Rejected as error:
            raise _refusal_of(token, error) from None
        # Only what the caller's own token has found is fetched.
        if path == "/prefetch" and found.count > 0:
            try:
                own, _ = self._own.probe(namespace, lambda: self.own_client(namespace), keys[:1], timeout)
            except Rejected as error:
                raise _Refusal(HTTPStatus.BAD_GATEWAY, f"this server's own token: {error}") from None
            own.prefetch(question.keys(found.count), near=True)
        return _report(found)

    def verify_request(self, request: Any, client_address: Any) -> bool:
        return self._places.acquire(blocking=False)

    def process_request_thread(self, request: Any, client_address: Any) -> None:
        try:
            super().process_request_thread(request, client_address)
        finally:
            self._places.release()


class _Headers:
    def __init__(self, stream: Any) -> None:
        self._stream, self._left = stream, _MOST_HEADER_BYTES

    def readline(self, most: int) -> bytes:
        line: bytes = self._stream.readline(min(most, self._left + 1))
        self._left -= len(line)
        if self._left < 0:
            raise http.client.LineTooLong("the headers")
        return line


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
        self._unread = int(length)
        if self._unread > _MOST_BODY_BYTES:
            raise _Refusal(
                HTTPStatus.REQUEST_ENTITY_TOO_LARGE, f"a body has at most {_MOST_BODY_BYTES} bytes"
            )
        try:
            if self.path not in ("/probe", "/prefetch"):
                raise _Refusal(HTTPStatus.NOT_FOUND, "post to /probe or /prefetch")
            scheme, _, given = self.headers.get("Authorization", "Bearer").partition(" ")
            if scheme.lower() != "bearer":
                raise _Refusal(HTTPStatus.UNAUTHORIZED, "give the token as Authorization: Bearer TOKEN")
            token, began = given.strip() or None, time.monotonic()
            if (silence := self.server.check_token(token)) is not None:
                return _report(silence)
            spent_s = time.monotonic() - began
            body = bytearray()
            self._read_body(body, _OWN_BODY_BYTES + 1, _IDLE_S)  # So a mere promise holds no room.
            needed, began = int(length) if len(body) > _OWN_BODY_BYTES else 0, time.monotonic()
            with self.server.room.holding(needed, self.server.patience_s - spent_s):
                spent_s += time.monotonic() - began
                self._read_body(body, needed, _LARGE_BODY_S)
                return self.server.answer(self.path, token, _parse(body), spent_s)
        finally:
            # A caller that is still sending would get a reset in place of its answer.
            while self._read_some():
                pass

    def _read_some(self) -> bytes:
        piece = self.rfile.read1(min(self._unread, 64 << 10)) if self._unread else b""
        self._unread -= len(piece)
        return piece

    def _read_body(self, body: bytearray, size: int, within_s: float) -> None:
        """Reads on until `body` has at least that size, or is whole."""
        deadline = time.monotonic() + within_s
        try:
            while len(body) < size and self._unread:
                if (left := deadline - time.monotonic()) <= 0:
                    raise TimeoutError
                self.connection.settimeout(left)
                if not (piece := self._read_some()):
                    break
                body += piece
        except TimeoutError:
            self._unread = 0
            raise _Refusal(HTTPStatus.REQUEST_TIMEOUT, "the body took too long to arrive") from None
        finally:
            self.connection.settimeout(self.timeout)

    def parse_request(self) -> bool:
        """The library by itself takes 6 MiB of headers."""
        stream = self.rfile
        self.rfile = cast(Any, _Headers(stream))
        try:
            return super().parse_request()
        finally:
            self.rfile = stream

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
