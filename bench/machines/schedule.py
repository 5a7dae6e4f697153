"""What every machine of a run works out alike from the same arguments: who does what, and when."""

import argparse
import re
import socket
from dataclasses import dataclass
from pathlib import Path

ETCDS = 3  # The first metadata machines have one each.
META_PORT, ETCD_PORT, ETCD_PEER_PORT = 7001, 2379, 2380
MOST_NODES = 250
MOST_RACKS = 100
CHUNK_BYTES = 1_100_000
STORM_CHUNKS = 16
POOL_START_S = 30
STATUS_S = 4  # The end of each step is left free for asking the pool's status.
# Beyond a timeout: for the last Puts, the backlog of plain sockets, which never give up, and the audit.
AFTERWARDS_S = {"main": 20, "shrink": 20, "sockets": 90, "losses": 70}
MAIN_JOBS = ("main", "shrink", "losses")  # These have recording clients beside them.
PROMPTS_PER_S = 4  # Of the recording clients.
COLD_PROMPTS = 40  # That a fill puts, for each rack and each step of the main job.
_FIRST_COLD_PROMPT = 1000
_FILLING_LINK_SHARE = 0.7
# When each is lost and when it returns, as shares of the load's time.
META_OUTAGE, RACK_OUTAGE = (0.35, 0.75), (0.55, 0.85)
SHRINK_AT = 0.4


@dataclass(frozen=True)
class Step:
    """Its programs are started at `begin`, play from `start`, and are ended by `end`."""

    name: str
    kind: str
    chunks: int
    begin: float
    start: float
    end: float


def _step(text: str) -> str:
    if not re.fullmatch(r"crowd:[1-9]\d{0,2}|storm|fill|main|sockets|shrink|losses", text):
        raise argparse.ArgumentTypeError(
            f"'{text}' is not crowd:CHUNKS, storm, fill, main, sockets, shrink or losses"
        )
    return text


def _hosts(text: str) -> list[str]:
    return [socket.gethostbyname(host) for host in text.split(",")]


def parse(description: str) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=description)
    add = parser.add_argument
    add(
        "steps", nargs="+", type=_step, help="crowd:CHUNKS, storm, fill, main, sockets; last shrink or losses"
    )
    add("--machines", required=True, type=_hosts, help="the hosts for metadata, and one for each rack")
    add("--meta-machines", type=int, default=ETCDS, choices=range(ETCDS, 27), metavar="3..26")
    add("--index", required=True, type=int, help="which of them this is, from 0")
    add("--start", required=True, type=int, help="the Unix time at which the pool is started")
    add("--binary", required=True, type=Path, help="kvtarn, with kvtarn-bench beside it")
    add("--out", required=True, type=Path, help="a new folder for this machine's records")
    add("--nodes", type=int, default=113, help="in each rack")
    add("--memory", type=int, default=44_000_000, help="bytes of each node")
    add("--buffers", type=int, help="bytes of each client, for restores; by default a few prompts' worth")
    add("--link", type=float, default=0.025, help="Gbit/s of each node's server")
    add("--mtu", type=int, default=1500, help="of those links")
    add("--queue", type=int, default=1_000_000, help="bytes, at each end of those links")
    add("--crowd", type=int, default=900, help="the readers of a crowd, and the writers of a storm")
    add("--narrow-token", action="store_true", help="for clients; a crowd then needs 32 prompts of --memory")
    add("--meta-flag", action="append", default=[], help="for the metadata servers; may be repeated")
    add("--timeout", type=int, default=30, help="seconds, of each call")
    add("--scale", type=float, default=0.02, help="of the main job's chunks, which have 4 to 40 MB at 1")
    add("--load", default="50%", help="of the main job")
    add("--seconds", type=int, default=150, help="of the main job")
    add("--seed", type=int, default=1, help="of the main job; a crowd's keys follow from its time")
    add("--fill-seconds", type=int, help="by default half as much again as a link takes for --memory")
    args = parser.parse_args()
    args.fill_seconds = args.fill_seconds or 5 + round(args.memory * 8e-9 / args.link / _FILLING_LINK_SHARE)
    args.metas, args.racks = args.machines[: args.meta_machines], args.machines[args.meta_machines :]
    args.address = ",".join(f"{host}:{META_PORT}" for host in args.metas)
    if not (2 <= len(args.racks) <= MOST_RACKS and 0 <= args.index < len(args.machines)):
        parser.error(f"it takes 2 to {MOST_RACKS} racks, and --index must be one of --machines")
    if not (args.nodes <= MOST_NODES and 2 <= args.crowd <= args.nodes * len(args.racks)):
        parser.error(f"a rack has at most {MOST_NODES} nodes, and --crowd is from 2 to the number of nodes")
    if {"shrink", "losses"} & set(args.steps[:-1]):
        parser.error("shrink or losses must be the last step")
    return args


def _lead_and_length(args: argparse.Namespace, kind: str, chunks: int) -> tuple[float, float]:
    chunk_s = CHUNK_BYTES * 8 / (args.link * 1e9)
    if kind == "crowd":  # Two prompts are published with their parity, and one is read three times.
        return 12 + 1.1 * chunk_s * 5.5 * chunks, 25  # The first part then waits for copies to go.
    if kind == "storm":
        return 10 + args.crowd / len(args.racks) / 2, 0
    if kind == "fill":  # Its Puts end with it.
        return 3, args.fill_seconds + 2 - args.timeout
    # The last restore may take a timeout, and then its publish another.
    return 10 + args.nodes / 5, args.seconds + max(AFTERWARDS_S[kind], args.timeout + 5)


def cold_prompts(args: argparse.Namespace, rack: int) -> dict[str, range]:
    """The numbers of those that the rack comes back for, by the step's name."""
    jobs = [step.name for step in steps(args) if step.kind in MAIN_JOBS] if "fill" in args.steps else []
    first = _FIRST_COLD_PROMPT + rack * len(jobs) * COLD_PROMPTS
    return {
        name: range(first + i, first + len(jobs) * COLD_PROMPTS, len(jobs)) for i, name in enumerate(jobs)
    }


def steps(args: argparse.Namespace) -> list[Step]:
    planned = [Step("00-idle", "idle", 0, args.start, args.start, args.start + POOL_START_S)]
    for number, text in enumerate(args.steps, 1):
        kind, _, size = text.partition(":")
        chunks, begin = int(size or 0), planned[-1].end
        lead, length = _lead_and_length(args, kind, chunks)
        start = round(begin + lead)
        planned.append(
            Step(f"{number:02}-{kind}", kind, chunks, begin, start, start + length + args.timeout + STATUS_S)
        )
    return planned


def meta_name(index: int) -> str:
    return f"meta-{chr(ord('a') + index)}"


def node_name(rack: int, server: int) -> str:
    """As the checker expects: a node's rack is its name without the digits."""
    return f"store-{'z' * (rack // 26)}{chr(ord('a') + rack % 26)}{server}"
