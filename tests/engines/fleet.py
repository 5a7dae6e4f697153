"""Chats and agents on four real vLLM servers, with kvtarn, vLLM's own offloading or Mooncake Store.

Each server has a capped link. The conversations are 2.5 times the servers' own caches, and every cache has
the same host memory in all: kvtarn's on six nodes, the others' on the four servers. A sticky router moves one
turn in ten, and a random one three in four. The figures cover the turns after each conversation's first.
"""

import argparse
import json
import os
import random
import statistics
import subprocess
import sys
import tempfile
import threading
import time
import zlib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import requests
from conversations import QUESTIONS, TOOLS
from harness import wait_until
from hosts import Hosts
from vllm_server import AS_ON_A_GPU, ENVIRONMENT, VLLM_SERVE, plug_in

CACHES = ("kvtarn", "offloading", "mooncake", "none")
MOVES = {"sticky": 0.1, "random": 0.75}
ENGINES, NODES, METAS = range(1, 5), range(1, 7), range(201, 204)
USERS, TURNS = 20, 6
TOKEN_VALUES = 30 * 2 * 3 * 64  # SmolLM2-135M's layers, K and V, heads and channels.
URLS = [f"http://10.9.0.{host}:8000" for host in ENGINES]
ADDRESS = ",".join(f"10.9.0.{host}:7001" for host in METAS)


@dataclass
class Turn:
    user: int
    number: int
    first_token_ms: float
    prompt_tokens: int
    cached_tokens: int
    answer: str


def kvtarn(*words: str) -> subprocess.CompletedProcess[str]:
    command = [os.environ["KVTARN_TEST_BINARY"], *words]
    return subprocess.run(command, capture_output=True, text=True, check=False)


def start_pool(hosts: Hosts, folder: Path, mib: int) -> None:
    (token := folder / "token").write_text(kvtarn("token", "--new").stdout)
    token.chmod(0o600)
    os.environ |= {"KVTARN_TOKEN_FILE": str(token), "KVTARN_ADDRESS": ADDRESS}
    program, etcd = os.environ["KVTARN_TEST_BINARY"], f"http://10.9.0.{METAS[0]}:2379"
    urls = f"--listen-client-urls={etcd}", f"--advertise-client-urls={etcd}"
    hosts.start("etcd", METAS[0], "etcd", "--data-dir=/dev/shm/etcd", *urls)
    for host in METAS:
        listen = f"--listen=10.9.0.{host}:7001", f"--http=10.9.0.{host}:7002"
        hosts.start(f"meta{host}", host, program, "meta", f"--name=meta{host}", *listen, f"--etcd={etcd}")
    for host in NODES:
        flags = f"--name=node{host}", f"--listen=10.9.0.{host}:7101", f"--memory={mib // len(NODES)}MiB"
        hosts.start(f"node{host}", host, program, "node", *flags)


def start_cache(hosts: Hosts, folder: Path, options: argparse.Namespace) -> tuple[dict, dict[str, str]]:
    """Gives the servers' connector, and their variables."""
    each = options.mib // len(ENGINES) << 20
    if options.cache == "kvtarn":
        start_pool(hosts, folder, options.mib)
        extra = {"address": ADDRESS, "revision": "1"} | options.settings
        module = {"kv_connector_module_path": "kvtarn.engines.vllm", "kv_connector_extra_config": extra}
        return {"kv_connector": "KvtarnConnector", **module}, {}
    if options.cache == "offloading":
        extra = {"cpu_bytes_to_use": each, "spec_name": "OnCpu", "spec_module_path": "offloading_on_cpu"}
        return {"kv_connector": "OffloadingConnector", "kv_connector_extra_config": extra}, {}
    if options.cache == "mooncake":
        hosts.start("master", METAS[0], sys.executable, "-m", "mooncake.cli", "--rpc_port=50051")
        master = {"metadata_server": "P2PHANDSHAKE", "master_server_address": f"10.9.0.{METAS[0]}:50051"}
        sizes = {"global_segment_size": each, "local_buffer_size": 64 << 20}
        (file := folder / "mooncake.json").write_text(json.dumps({"protocol": "tcp", **master, **sizes}))
        variables = {"MOONCAKE_CONFIG_PATH": str(file), "PYTHONHASHSEED": "0", "MC_USE_TENT": "1"}
        return {"kv_connector": "MooncakeStoreConnector"}, variables | plug_in("no_cuda_events", folder)
    return {}, {}


def mooncakes_transport(ip: str) -> dict[str, str]:
    """The one that tools/peers found to be its fastest over TCP."""
    rails = {"bind_address": "", "rail_addresses": [ip], "worker_count": 4, "connections_per_peer": 4}
    transports = {name: {"enable": False} for name in ("tcp", "rdma", "shm")}
    return {
        "MC_TENT_CONF": json.dumps({"transports": transports | {"hp_tcp": {"enable": True, **rails}}}),
        "VLLM_HOST_IP": ip,
        "VLLM_RPC_BASE_PATH": tempfile.mkdtemp(dir="/dev/shm"),
    }


def start_fleet(hosts: Hosts, folder: Path, options: argparse.Namespace) -> None:
    for host in (*NODES, *METAS):
        hosts.add(host, options.mbit_s if host in NODES else None)
    connector, variables = start_cache(hosts, folder, options)
    flags = ["--model", os.environ["PRETRAINED_MODEL"], "--enforce-eager", f"--dtype={options.dtype}"]
    flags += ["--block-size=32", "--max-model-len=3072", "--enable-prompt-tokens-details"]
    flags += [f"--kv-cache-memory-bytes={40 * value_bytes(options) << 20}"]
    if connector:
        connector |= {"kv_role": "kv_both", "kv_load_failure_policy": "recompute"}
        flags += ["--kv-transfer-config", json.dumps(connector)]
    for host in ENGINES:
        ip = f"10.9.0.{host}"
        own = ENVIRONMENT | AS_ON_A_GPU | variables
        own |= mooncakes_transport(ip) if options.cache == "mooncake" else {}
        hosts.start(f"vllm{host}", host, *VLLM_SERVE, *flags, "--host", ip, **own)

    def is_up() -> bool:
        hosts.check_alive()
        try:
            return all(requests.get(f"{url}/health").ok for url in URLS)
        except requests.ConnectionError:
            return False

    wait_until(is_up, "the servers are up", timeout=600)
    wait_until(lambda: options.cache != "kvtarn" or kvtarn("status").returncode == 0, "the pool is ready")


def value_bytes(options: argparse.Namespace) -> int:
    return 2 if options.dtype == "bfloat16" else 4


def script(user: int) -> tuple[str, list[str]]:
    """A system prompt and the user's messages. Odd users chat about their notes, and even ones are agents."""
    dice = random.Random(user)

    def note(day: int) -> str:
        yen, what = dice.randrange(900), dice.choice(["trains", "food", "temples"])
        return f"On day {day} we spent {yen} yen on {what}."

    def line() -> str:
        return f"worker-{dice.randrange(9)} {dice.choice(TOOLS)} took {dice.randrange(900)} ms"

    if user % 2:
        first = f"My notes: {' '.join(map(note, range(75)))}\n{QUESTIONS[0].format('this budget')}"
        return "You are a helpful assistant.", [first, *QUESTIONS[1:]]
    uses = {tool: f"Use this to {tool} in the repository." for tool in TOOLS}
    tools = [{"name": tool, "description": uses[tool], "parameters": {"path": "string"}} for tool in TOOLS]
    results = ["\n".join(line() for _ in range(dice.randrange(14, 28))) for _ in range(TURNS)]
    system = f"You are a debugging agent. Your tools:\n{json.dumps(tools, indent=1)}"
    return system, [f"Tool result:\n{result}\nWhat next?" for result in results]


def ask(url: str, messages: list[dict[str, str]], salt: str) -> tuple[float, int, int, str]:
    """Gives the last four fields of a turn."""
    request: dict[str, Any] = {"messages": messages, "max_tokens": 12, "temperature": 0, "ignore_eos": True}
    request |= {"cache_salt": salt, "stream": True, "stream_options": {"include_usage": True}}
    began, first_s, answer = time.monotonic(), 0.0, ""
    for line in requests.post(f"{url}/v1/chat/completions", json=request, stream=True).iter_lines():
        if line.startswith(b"data: {"):
            first_s, event = first_s or time.monotonic() - began, json.loads(line.removeprefix(b"data: "))
            answer += "".join(choice["delta"].get("content") or "" for choice in event["choices"])
    cached = (event["usage"].get("prompt_tokens_details") or {}).get("cached_tokens", 0)
    return 1000 * first_s, event["usage"]["prompt_tokens"], cached, answer


def converse(routing: str, salt: str) -> list[Turn]:
    """Every user takes a turn before any takes the next. A server has one request at a time, and at most
    three are busy, which leaves a core to the cache."""
    dice, scripts = random.Random(7), [script(user) for user in range(USERS)]
    turns: list[Turn] = []
    histories = [[{"role": "system", "content": system}] for system, _ in scripts]
    homes = [user % len(URLS) for user in range(USERS)]
    idle, cores = [threading.Lock() for _ in URLS], threading.Semaphore(3)

    def take_turn(user: int, number: int) -> Turn:
        histories[user].append({"role": "user", "content": scripts[user][1][number]})
        with idle[homes[user]], cores:
            turn = Turn(user, number, *ask(URLS[homes[user]], histories[user], salt))
        histories[user].append({"role": "assistant", "content": turn.answer})
        return turn

    for number in range(TURNS):
        for user in (order := dice.sample(range(USERS), USERS)):
            draw, away = dice.random(), dice.randrange(1, len(URLS))
            if number > 0 and draw < MOVES[routing]:
                homes[user] = (homes[user] + away) % len(URLS)
        with ThreadPoolExecutor(USERS) as threads:
            turns += threads.map(take_turn, order, [number] * USERS)
    return turns


def restored_tokens() -> float:
    lines = []
    for url in URLS:
        requests.post(
            f"{url}/v1/completions", json={"prompt": "Hi", "max_tokens": 2}
        )  # Brings them up to date.
        lines += requests.get(f"{url}/metrics").text.splitlines()
    return sum(float(x.split()[-1]) for x in lines if x.startswith("vllm:external_prefix_cache_hits_total"))


def measure(hosts: Hosts, routing: str, salt: str, options: argparse.Namespace) -> dict[str, object]:
    restored, received = -restored_tokens(), -hosts.bytes_received(NODES)
    turns = converse(routing, salt)
    restored, received = restored + restored_tokens(), received + hosts.bytes_received(NODES)
    hosts.check_alive()
    later = [turn for turn in turns if turn.number > 0]
    waits = [turn.first_token_ms for turn in later]
    figures = {
        "cache": options.cache,
        "mib": options.mib,
        "routing": routing,
        "tokens_computed": sum(turn.prompt_tokens - turn.cached_tokens for turn in later),
        "first_token_ms": round(statistics.mean(waits)),
        "p90_ms": round(statistics.quantiles(waits, n=10)[-1]),
        "link_bytes_per_restored_byte": round(
            received / max(1, restored * TOKEN_VALUES * value_bytes(options)), 2
        ),
        "answers": hex(zlib.crc32(repr([turn.answer for turn in turns]).encode())),
    }
    if options.cache == "kvtarn":
        status = json.loads(kvtarn("status", "--json").stdout)
        figures["keys"] = status["objects"]
        figures["nodes_mib"] = [node["memory_used_bytes"] >> 20 for node in status["nodes"]]
    if options.logs:
        (options.logs / f"{salt}.json").write_text(json.dumps([vars(turn) for turn in turns]))
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("caches", nargs="*", metavar="CACHE", help=f"some of {', '.join(CACHES)}")
    parser.add_argument("--routing", choices=MOVES, action="append", help="both, unless you name one")
    parser.add_argument("--mib", type=int, default=1536, help="the cache's host memory, in all")
    parser.add_argument("--mbit-s", type=int, default=1000, help="each server's link")
    parser.add_argument("--rounds", type=int, default=1, help="how often the caches take turns")
    parser.add_argument("--settings", type=json.loads, default={}, help="more of kvtarn's, as JSON")
    parser.add_argument(
        "--dtype",
        choices=("bfloat16", "float32"),
        default="bfloat16",
        help="only in float32 must `answers`, a sum of them all, be the same with every cache",
    )
    parser.add_argument("--logs", type=Path, help="a folder in which to keep the last run's logs and turns")
    parser.add_argument("--cache", choices=CACHES, help=argparse.SUPPRESS)  # One run, in its own network.
    options = parser.parse_args()
    if unknown := set(options.caches) - set(CACHES):
        parser.error(f"{unknown.pop()} is not one of {', '.join(CACHES)}")
    if options.cache is None:
        for cache in (options.caches or CACHES[:3]) * options.rounds:
            alone = ["unshare", "--net", "--mount", sys.executable, *sys.argv, "--cache", cache]
            subprocess.run(alone, check=True)
        return
    with tempfile.TemporaryDirectory() as folder, Hosts(options.logs or Path(folder)) as hosts:
        start_fleet(hosts, Path(folder), options)
        for number, routing in enumerate(options.routing or MOVES):
            print(json.dumps(measure(hosts, routing, f"{routing}{number}", options)), flush=True)
            if options.cache == "kvtarn":
                kvtarn("clear", "default/*").check_returncode()


if __name__ == "__main__":
    main()
