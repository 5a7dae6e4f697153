"""What each standard run is: its cases' commands, and the figures that it shows."""

import sys
from dataclasses import dataclass, field
from pathlib import Path

from harness import BINARY


@dataclass(frozen=True)
class Corner:
    command: list[str]
    figures: dict[str, str]  # By label, the path into the command's report.
    cases: dict[str, str] = field(default_factory=lambda: {"": ""})  # By name, the flags that it adds.
    seeded: bool = False
    peer_command: list[str] | None = None  # The same run of another store.


def bench(flags: str) -> list[str]:
    return [str(BINARY), "bench", *flags.split(), "--json"]


def compare(flags: str) -> list[str]:
    return ["tools/compare", "--json", "--benchmark", *flags.split()]


def rate(flags: str, cases: dict[str, str]) -> Corner:
    figures = {
        "Gbit/s": "gbit_per_s",
        "streams Gbit/s": "streams/gbit_per_s",
        "share of streams": "share_of_streams",
        "share of link": "share_of_link",
        "CPU s/GB": "cpu_s_per_gb/total",
        "streams CPU s/GB": "streams/cpu_s_per_gb",
        "bytes a byte": "bytes_a_byte",
        "failed": "failed_chunks",
        "wrong": "wrong_chunks",
    }
    return Corner(bench(f"rate {flags}"), figures, cases, peer_command=compare(f"rate {flags}"))


def main_job(flags: str, cases: dict[str, str] | None = None) -> Corner:
    figures = {
        "p99 ms": "wait_ms/p99",
        "mean ms": "mean_wait_ms",
        "link limit p99 ms": "link_limit_ms/p99",
        "mean over perfect": "mean_over_perfect",
        "short slowdown p50": "shortest_quarter_slowdown/p50",
        "short slowdown p99": "shortest_quarter_slowdown/p99",
        "hits": "hit_rate/bytes",
        "ideal hits": "hit_rate/ideal_lru",
        "near": "near_share",
        "Puts refused": "puts/refused_share",
        "CPU s/GB": "cpu_s_per_gb/total",
        "cores busy": "harness/cores_busy_share",
        "failed": "restores/errors",
        "wrong": "wrong_chunks",
        "valid": "valid",
    }
    return Corner(bench(f"replay {flags}"), figures, cases or {"": ""}, True, compare(f"replay {flags}"))


CALLS = {"restore": "", "publish": "--publish"}
DISTANT_CALLS = {f"{name}-2ms": f"{flags} --round-trip=2ms" for name, flags in CALLS.items()}
AGENT_CALLS = {f"agent-{name}": f"{flags} --in-turns" for name, flags in CALLS.items()}
FAULTS = [f"{kind}:node" for kind in ("none", "kill", "pause", "cut", "link", "jumbo")]
FAULTS += [f"{kind}:meta" for kind in ("kill", "pause", "cut")]
CROWDS = {
    "900": "",
    "200": "--readers=200",
    "ssd": "--from-ssd",
    "short": "--chunks=4",
    "long": "--chunks=64",
    "busy": "--load=30% --other-reads=0",
} | {
    f"{kind}:{victim}": f"--fault={kind}:{victim}@0.5"
    for kind in ("kill", "pause")
    for victim in ("relay", "holder", "leader")
}

ROUTINGS = {"sticky": "", "scattered": "--stickiness=0", "engine-cache": "--engine-cache=1"}

RACKS = [sys.executable, str(Path(__file__).with_name("racks"))]
PEAKS = {f"{peak}-{ms}ms": f"--peak={peak} --queue-ms={ms}" for peak in (0.7, 1.5) for ms in (20, 200)}

CORNERS = {
    "agents": main_job("--workload=coding --load=50% --mtu=9000 --link-queue=2MB", ROUTINGS),
    "fast": rate("", CALLS | DISTANT_CALLS),
    "small": rate("--chunk-bytes=224KiB --chunks=2000", CALLS | AGENT_CALLS),
    "shared": rate("--link=2.5 --link-queue=4MB --chunks=4 --foreign-streams=4", CALLS),
    "narrow": main_job("--scale=0.25 --load=70% --mtu=9000 --link-queue=4MB"),
    "wide": main_job("--wide --nodes=64 --link=0.1 --load=50%"),
    "racks": Corner(
        RACKS,
        {
            "offered": "peak/offered",
            "goodput": "peak/goodput",
            "hits": "peak/hits",
            "failed": "peak/failed",
            "timed out": "peak/timed_out",
            "p50 ms": "peak/p50_ms",
            "p99 ms": "peak/p99_ms",
            "Puts failed": "peak/puts_failed",
            "failed afterwards": "after/failed",
            "uplinks busy": "uplinks_busy",
            "packets/MB": "packets_per_useful_mb",
            "failovers": "shard_failovers",
            "marked slow": "marked_slow",
            "pieces copied": "repairs",
            "wrong": "wrong_chunks",
        },
        PEAKS | {"drain": "--peak=0.5 --drain=11"},
        seeded=True,
        peer_command=RACKS,
    ),
    "crowd": Corner(
        bench("fanout --wide --other-reads=200"),
        {
            "last reader ms": "reader_ms/max",
            "lone reader ms": "lone_reader_ms",
            "last over lone": "slowest_reader_x_lone",
            "others' p99 over quiet": "other_p99_x_quiet",
            "marked slow": "nodes_marked_slow",
            "cores at their busiest": "cores/busiest_share",
            "failed": "failed_readers",
            "others failed": "other_storm_ms/failed",
            "wrong": "wrong_chunks",
        },
        CROWDS,
        seeded=True,
    ),
    "faults": Corner(
        bench("replay --scale=0.125 --load=55% --seconds=36"),
        {
            "others' p99 ms": "fault/other_servers/p99_ms",
            "link limit p99 ms": "fault/other_servers/link_limit_p99_ms",
            "others' longest ms": "fault/other_servers/longest_ms",
            "others failed": "fault/other_servers/errors",
            "everyone's p99 ms": "fault/p99_after_ms",
            "status says": "fault/status/state",
            "after s": "fault/status/after_s",
            "marked slow": "nodes_marked_slow",
            "wrong": "wrong_chunks",
        },
        {fault: f"--fault={fault}@22" for fault in FAULTS},
        seeded=True,
    ),
    "metadata": Corner(
        bench("meta --objects=30000000 --nodes=1800"),
        {
            "lookups/s of 120,000": "lookups_per_s",
            "Puts/s of 15,000": "puts_per_s",
            "lookup p99 ms": "lookup_p99_ms",
            "shed": "shed/all",
            "lost": "lost_objects",
            "wrong": "wrong_answers",
        },
        {"grouped": "", "plain": "--plain-keys"},
    ),
    "nodes": Corner(
        [sys.executable, str(Path(__file__).with_name("many_nodes.py"))],
        {
            "ready s": "start/seconds",
            "idle node, % of a core": "idle/node_cpu_percent",
            "idle meta, % of a core": "idle/meta_cpu_percent",
            "restore p99 ms": "load/restore/p99_ms",
            "lone restore ms": "fill/lone_restore_ms",
            "connections a call": "load/connections_per_call",
            "when warm": "warm_load/connections_per_call",
            "connections to roll three racks": "roll/connections",
            "rolled s": "roll/seconds",
            "Remove ms": "remove/remove_ms",
            "longest in a failover ms": "leader/restore/max_ms",
            "rack repaired s": "rack/repaired_s",
            "rebuilt s": "rebuild/seconds",
            "lost": "audit/lost_prompts",
            "wrong": "wrong_prompts",
        },
        seeded=True,
    ),
}
