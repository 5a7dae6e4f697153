"""Clients on one host that restore through shared buffers (docs/near-copies.md)."""

import contextlib
import os
import random
import signal
import socket
import subprocess
import sys
import time
import uuid
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

import kvtarn
import pytest
from harness import KIB, MIB, PATIENCE_S, Pool, Valve, pause, save, wait_until

COUNT, SIZE = 32, 300 * KIB
WHOLE_FROM_BUFFERS = (COUNT, COUNT * SIZE)
OWN_KEEPER = pytest.mark.parametrize("shared_pool", ["false"], ids=["own keeper"], indirect=True)

pytestmark = pytest.mark.without_near_copies("a test's own pool is for the keeper that ranks run themselves")


@pytest.fixture(scope="module", params=["true", "false"], ids=["node", "own keeper"])
def shared_pool(request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Pool]:
    """A node keeps the ranks' buffers, unless it has no near copies."""
    folder = tmp_path_factory.mktemp("shared") / "pool"
    pool = Pool(folder, meta=1, nodes=2, memory="512MiB", near_copies=request.param)
    try:
        pool.up()
        yield pool
    finally:
        assert not pool.close()


class Rank:
    def __init__(self, pool: Pool, name: str, shared_bytes: int, wrapper: Sequence[str] = ()) -> None:
        here = Path(__file__).parent
        command = [*wrapper, sys.executable, here / "rank.py", pool.address, name, COUNT, SIZE, shared_bytes]
        variables = os.environ | {"PYTHONPATH": f"{here.parent}:{os.environ.get('PYTHONPATH', '')}"}
        self.process = subprocess.Popen(
            list(map(str, command)), stdin=subprocess.PIPE, stdout=subprocess.PIPE, env=variables, bufsize=0
        )

    def begin(self) -> None:
        assert self.process.stdin and self.process.stdin.write(b"\n")

    def result(self) -> tuple[int, ...]:
        assert self.process.stdout
        return tuple(map(int, self.process.stdout.readline().split()))

    def restore(self) -> tuple[int, ...]:
        self.begin()
        return self.result()


@pytest.fixture
def name() -> str:
    return uuid.uuid4().hex


@pytest.fixture
def new_rank(name: str) -> Iterator[Callable[..., Rank]]:
    with contextlib.ExitStack() as stack:

        def make(pool: Pool, shared_bytes: int = 4 * MIB) -> Rank:
            rank = Rank(pool, name, shared_bytes)
            stack.enter_context(rank.process)
            stack.callback(rank.process.kill)
            return rank

        yield make


@pytest.fixture
def valved(make_pool: Callable[..., Pool]) -> tuple[Pool, Valve]:
    """A pool that has the ranks' chunks, on one node behind a valve."""
    pool = make_pool(meta=1, nodes=1, replicas=1)
    valve = pool.add_valved_node("valved")
    pool.run("drain", pool.names("node")[0])
    save(pool.client(), "chunk", COUNT, SIZE)
    return pool, valve


def read(client: kvtarn.Client, key: str, size: int) -> bytes | None:
    return bytes(buffer) if client.restore([key], [buffer := bytearray(size)]).count else None


@pytest.mark.parametrize("count", [4, 8])
def test_the_pool_sends_a_prefix_once_for_all_ranks(
    shared_pool: Pool, new_rank: Callable[..., Rank], count: int
) -> None:
    assert (writer := shared_pool.client(replicas=1, near_copies=False)).clear()  # As if from afar.
    save(writer, "chunk", COUNT, SIZE)
    *ranks, late = (new_rank(shared_pool, 16 * MIB) for _ in range(count))
    before = shared_pool.total("payload_bytes_sent")
    for rank in ranks:
        rank.begin()
    assert [*(rank.result() for rank in ranks), late.restore()] == [WHOLE_FROM_BUFFERS] * count
    assert shared_pool.total("payload_bytes_sent") - before == COUNT * SIZE


@pytest.mark.parametrize("fault", [signal.SIGSTOP, signal.SIGKILL], ids=["paused", "killed"])
@pytest.mark.parametrize("victim", [0, 1], ids=["the keeper", "another rank"])
def test_ranks_finish_without_one_that_stops_in_mid_restore(
    valved: tuple[Pool, Valve], new_rank: Callable[..., Rank], victim: int, fault: int
) -> None:
    (pool, valve), ranks = valved, []
    for _ in range(3):
        ranks.append(new_rank(pool))
        assert ranks[-1].restore() == WHOLE_FROM_BUFFERS
    valve.hold(received=SIZE // 2)
    for rank in ranks:
        rank.begin()
    valve.wait_until_holding()
    (stopped := ranks.pop(victim)).process.send_signal(fault)
    valve.release()
    assert [rank.result()[0] for rank in ranks] == [COUNT, COUNT]
    if fault == signal.SIGSTOP:
        assert ranks[0].restore() == ((COUNT, 0) if victim == 0 else WHOLE_FROM_BUFFERS)
        stopped.process.send_signal(signal.SIGCONT)
        assert stopped.result()[0] == COUNT
    wait_until(lambda: all(rank.restore() == WHOLE_FROM_BUFFERS for rank in ranks), "they share again")


def test_every_byte_is_right_while_ranks_are_paused_and_killed_at_random(
    shared_pool: Pool, new_rank: Callable[..., Rank]
) -> None:
    assert (writer := shared_pool.client()).clear()
    save(writer, "chunk", COUNT, SIZE)
    ranks, rounds = [new_rank(shared_pool) for _ in range(4)], 6
    for turn in range(12):
        assert all(rank.restore()[0] == COUNT for rank in ranks)
        for rank in ranks * rounds:
            rank.begin()
        time.sleep(random.random() / 30)
        victim = ranks.pop(random.randrange(len(ranks)))
        pause(victim.process.pid)
        if is_killed := turn % 3 == 0:
            victim.process.kill()
        assert all(rank.result()[0] == COUNT for rank in ranks * rounds)
        victim.process.send_signal(signal.SIGCONT)
        assert is_killed or all(victim.result()[0] == COUNT for _ in range(rounds))
        ranks.append(new_rank(shared_pool) if is_killed else victim)


@pytest.mark.parametrize("how", ["remove", "clear"])
def test_the_buffers_bring_back_nothing_that_was_removed(shared_pool: Pool, name: str, how: str) -> None:
    first, second = (shared_pool.client(namespace=name, share_with=name, shared_bytes=MIB) for _ in range(2))
    writer = shared_pool.client(namespace=name)
    assert writer.put("key", b"old").cached and read(first, "key", 3) == b"old"
    assert writer.remove("key") if how == "remove" else writer.clear()
    assert read(second, "key", 3) is None
    assert writer.put("key", b"new").cached
    assert read(second, "key", 3) == read(first, "key", 3) == b"new"
    assert second.counters()["bytes_from_shared_buffers"] == 3


def test_a_shared_restore_ends_as_a_plain_one_does(shared_pool: Pool, name: str) -> None:
    client = shared_pool.client(namespace=name, share_with=name, shared_bytes=MIB)
    objects = save(client, "small", 2, 100) | save(client, "large", 1, 2 * MIB)
    cases: list[dict[str, int]] = [
        {},
        {"absent": 100, "small-0": 100},
        {"small-0": 100, "absent": 100, "small-1": 100},
        {"small-0": 100, "small-1": 99},
        {"small-0": 100, "small-1": 0},
        {"small-0": 100, "large-0": 2 * MIB, "small-1": 100},
    ]
    for sizes in cases:
        plain = client.restore(sizes, [bytearray(size) for size in sizes.values()], shared=False)
        halves = [[bytearray(size // 2), bytearray(size - size // 2)] for size in sizes.values()]
        call = client.start_restore(sizes, halves)
        assert (call.result().count, call.ready(), call.result().stopped_by) == (
            plain.count,
            plain.count,
            plain.stopped_by,
        )
        assert [b"".join(parts) for parts in halves[: plain.count]] == [
            objects[key] for key in list(sizes)[: plain.count]
        ]


@pytest.mark.parametrize("how", ["its deadline", "a cancel", "closing"])
def test_a_call_that_gets_no_bytes_is_ended_by(valved: tuple[Pool, Valve], name: str, how: str) -> None:
    pool, valve = valved
    client, buffer = pool.client(share_with=name, shared_bytes=4 * MIB), bytearray(SIZE)
    assert read(client, "chunk-0", SIZE)
    other = pool.client(share_with=name, shared_bytes=4 * MIB)
    valve.hold(received=0)
    call = client.start_restore(["chunk-1"], [buffer], timeout=0.2 if how == "its deadline" else 3600)
    if how != "its deadline":
        valve.wait_until_holding()
        (call.cancel if how == "a cancel" else client.close)()
    assert call.result().count == 0
    valve.release()
    wait_until(lambda: read(other, "chunk-1", SIZE), "another client has the chunk")
    assert not any(buffer)


def test_a_shared_restore_can_wait_for_a_put(valved: tuple[Pool, Valve], name: str) -> None:
    pool, valve = valved
    reader, data = pool.client(share_with=name, shared_bytes=4 * MIB), random.randbytes(SIZE)
    valve.hold(sent=SIZE // 2)
    put = pool.client().start_publish(["next"], [data])
    valve.wait_until_holding()
    assert reader.start_lookup(["chunk-0", "next", "absent"]).result().being_written == [False, True, False]
    call = reader.start_restore(
        ["chunk-0", "next"], buffers := [bytearray(SIZE), bytearray(SIZE)], wait=PATIENCE_S
    )
    assert call.wait_ready(1) == 1
    valve.release()
    assert put.result()[0].cached and call.result().count == 2 and buffers[1] == data
    assert reader.counters()["bytes_from_shared_buffers"] == 2 * SIZE


def test_a_rank_waits_for_no_key_that_only_another_wants(make_pool: Callable[..., Pool], name: str) -> None:
    pool = make_pool(meta=1, nodes=1, replicas=1)
    first, second = (pool.client(share_with=name, shared_bytes=4 * MIB) for _ in range(2))
    objects = save(first, "quick", 1, SIZE)
    valve = pool.add_valved_node("late")
    pool.wait_healthy()
    slow = next(key for key in save(first, "slow", 32, SIZE) if pool.holders_of(key) == {"late"})
    valve.hold(received=0)
    call = first.start_restore([slow, "quick-0"], [bytearray(SIZE), bytearray(SIZE)])
    valve.wait_until_holding()
    assert read(second, "quick-0", SIZE) == objects["quick-0"]
    assert second.counters()["bytes_from_shared_buffers"] == SIZE
    valve.release()
    assert call.result().count == 2


def test_each_rank_counts_its_restore_once_and_copies_no_padding(pool: Pool, name: str) -> None:
    objects = save(pool.client(), "odd", 8, MIB + 1)
    for _ in range(2):
        client = pool.client(share_with=name, shared_bytes=8 * MIB)
        buffers = [bytearray(MIB + 1) for _ in objects]
        assert client.restore(list(objects), buffers).count == 8 and buffers == list(objects.values())
        counters = client.counters()
        assert (counters["restores_complete"], counters["bytes_from_shared_buffers"]) == (1, 8 * (MIB + 1))


@pytest.mark.parametrize("size", [-1, 0, MIB - 1, 1 << 40])
def test_buffers_of_an_absurd_size_are_refused(shared_pool: Pool, name: str, size: int) -> None:
    with pytest.raises(ValueError, match="shared_bytes"):
        shared_pool.client(share_with=name, shared_bytes=size)


def with_meminfo(file: Path) -> list[str]:
    script = 'mount --bind "$0" /proc/meminfo && exec "$@"'
    return ["unshare", "--mount", "--map-root-user", "sh", "-c", script, str(file)]


@OWN_KEEPER
def test_a_client_that_is_short_of_memory_restores_without_buffers(
    shared_pool: Pool, name: str, tmp_path: Path
) -> None:
    assert (writer := shared_pool.client()).clear()
    save(writer, "chunk", 1, SIZE)

    def restore_with(available_mib: int) -> list[int]:
        (tmp_path / "meminfo").write_text(f"MemTotal: 9999999 kB\nMemAvailable: {available_mib * 1024} kB\n")
        rank = Rank(shared_pool, name, 16 * MIB, with_meminfo(tmp_path / "meminfo"))
        return list(map(int, rank.process.communicate(b"\n")[0].split()))

    assert restore_with(available_mib=31) == [1, 0]
    wait_until(lambda: restore_with(available_mib=32) == [1, SIZE], "it shares where there is room")


@OWN_KEEPER
def test_a_keeper_gives_up_if_another_group_takes_the_memory_that_it_counted_on(
    shared_pool: Pool, name: str, tmp_path: Path
) -> None:
    assert (writer := shared_pool.client()).clear()
    save(writer, "chunk", 1, SIZE)
    room, no_room = (f"MemTotal: 9999999 kB\nMemAvailable: {mib * 1024} kB\n" for mib in (32, 16))
    os.mkfifo(meminfo := tmp_path / "meminfo")
    rank, has_buffers = Rank(shared_pool, name, 16 * MIB, with_meminfo(meminfo)), False
    inside = ["nsenter", f"--target={rank.process.pid}", "--user", "--mount", "--preserve-credentials"]

    def is_mapped() -> bool:
        return "kvtarn-shared-buffers" in Path(f"/proc/{rank.process.pid}/maps").read_text()

    with rank.process, contextlib.ExitStack() as stack:
        stack.callback(rank.process.kill)
        while not has_buffers:
            with meminfo.open("w") as answer:  # The keeper waits here at each look, until it has made them.
                has_buffers, meminfo = is_mapped(), tmp_path / uuid.uuid4().hex
                if has_buffers:
                    meminfo.write_text(no_room)
                else:
                    os.mkfifo(meminfo)
                subprocess.run([*inside, "mount", "--bind", str(meminfo), "/proc/meminfo"], check=True)
                answer.write(no_room if has_buffers else room)
        wait_until(lambda: not is_mapped(), "it gives the buffers up")
        assert rank.restore() == (1, 0)
        with meminfo.open("r+") as file:
            file.write(room)
        wait_until(lambda: rank.restore() == (1, SIZE), "it shares once there is room")


def own_keepers() -> set[bytes]:
    """The names of this process's sockets for shared buffers."""
    names = set()
    for descriptor in os.listdir("/proc/self/fd"):
        with contextlib.suppress(OSError):
            if os.readlink(f"/proc/self/fd/{descriptor}").startswith("socket:"):
                with socket.socket(fileno=os.dup(int(descriptor))) as own:
                    names.add(own.getsockname())
    return {name for name in names if isinstance(name, bytes) and b"kvtarn-buffers" in name}


@pytest.fixture
def guarded(make_pool: Callable[..., Pool], name: str) -> tuple[Pool, bytes]:
    """A pool with a token, and the socket of a keeper whose buffers hold the key "secret"."""
    pool, before = make_pool(meta=1, nodes=2, token=uuid.uuid4().hex), own_keepers()
    keeper = pool.client(namespace="chat", share_with=name, shared_bytes=MIB)
    assert keeper.put("secret", b"state").cached and read(keeper, "secret", 5) == b"state"
    (address,) = own_keepers() - before
    return pool, address


def test_a_client_with_lesser_rights_gets_nothing(guarded: tuple[Pool, bytes], name: str) -> None:
    pool, _ = guarded
    for token in (None, uuid.uuid4().hex, pool.token("--read=other")):
        client, buffer = (
            pool.client(namespace="chat", token=token, share_with=name, shared_bytes=MIB),
            bytearray(5),
        )
        with pytest.raises(kvtarn.Rejected):
            client.restore(["secret"], [buffer])
        assert not any(buffer)


def test_the_keeper_hands_its_buffers_only_to_a_holder_of_its_token(guarded: tuple[Pool, bytes]) -> None:
    with socket.socket(socket.AF_UNIX) as caller:
        caller.connect(guarded[1])
        for _ in ("its nonce", "its proof"):
            caller.sendall(caller.recv(32, socket.MSG_WAITALL))
        assert socket.recv_fds(caller, 1, 1)[:2] == (b"", [])


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")
def test_the_keeper_says_nothing_to_another_user(guarded: tuple[Pool, bytes]) -> None:
    def bytes_heard_by(user: int) -> int:
        script = f"import os, socket; os.setuid({user}); caller = socket.socket(socket.AF_UNIX); "
        script += f"caller.connect({guarded[1]!r}); print(len(caller.recv(1)))"
        return int(subprocess.check_output([sys.executable, "-c", script]))

    assert (bytes_heard_by(0), bytes_heard_by(12345)) == (1, 0)
