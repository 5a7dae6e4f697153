"""The part of a machine that stands for a rack. The first watches the pool, and the last gets lost."""

import argparse
import contextlib
import itertools
import os
import subprocess
import sys
import time
from collections.abc import Mapping, Sequence
from pathlib import Path

import switch
from fill import NAMESPACE
from history import FaultLog, rack_of
from logs import trim
from programs import Program, flags, kill, sleep_until, start
from schedule import (
    CHUNK_BYTES,
    PROMPTS_PER_S,
    RACK_OUTAGE,
    SHRINK_AT,
    STATUS_S,
    STORM_CHUNKS,
    Step,
    cold_prompts,
    node_name,
)

_REDUNDANCY = 1.25
_MOST_DATA_PIECES = 4
_MOST_FILLED = 1.15  # Of a rack's share. Some racks are slower, and some nodes evict before others are full.
_CLEAR_S = 5
_LARGEST_RECORDED_BYTES_PER_GBIT = 40 << 20
Settings = dict[str, object]


class RackMachine:
    def __init__(self, args: argparse.Namespace, scratch: Path) -> None:
        self._args, self._trace = args, scratch / "mix.jsonl"
        self._rack, self._host = args.index - len(args.metas), args.machines[args.index]
        self._names = [node_name(self._rack, n) for n in range(args.nodes)]
        self._cold = cold_prompts(args, self._rack)
        self._undo = contextlib.ExitStack()
        self._undo.enter_context(switch.forwarding(self._host, args.nodes))
        self._places = [switch.Server(n, args) for n in range(args.nodes)]
        for place in self._places:
            place.own_ports(self._host)
        # A crowd's first part keeps asking for the status of every node, which would fill a relay's link.
        self._watchers_place = switch.Server(args.nodes, args)
        self._watchers_place.bypass_link(args.metas)
        sleep_until(args.start)
        self.servers = self._start_nodes()

    def play(self, step: Step) -> list[Program]:
        """Returns the programs that should end by themselves, and well, within the step."""
        args = self._args
        match step.kind:
            case "crowd":
                crowd = {"readers": args.crowd, "chunks": step.chunks, "other-reads": 0}
                return self._one_on_each_server(step, "fanout", crowd)
            case "storm":
                return self._one_on_each_server(step, "storm", {"writers": 1, "chunks": STORM_CHUNKS})
            case "fill":
                return [self._fill(step)]
            case "main":
                return self._main_job(step)
            case "sockets":  # They get what the pool has left after its parity, and so the same hits.
                everyone = (
                    f"{host}:{switch.SOCKETS_PORT + n}" for n in range(args.nodes) for host in args.racks
                )
                memory = int(args.memory / _REDUNDANCY)
                return [
                    self._replay(step, {"store": "sockets", "address": ",".join(everyone), "memory": memory})
                ]
            case "shrink":
                return self._shrink(step)
            case "losses" if self._host == args.racks[-1]:
                return self._get_lost(step)
            case "losses":
                return self._main_job(step) + (self._audit(step) if self._rack == 0 else [])
        return []

    def close(self) -> None:
        kill(self.servers)
        self._undo.close()
        for log in self._args.out.glob("*.log"):
            trim(log)

    def _start_nodes(self) -> list[Program]:
        args, nodes = self._args, []
        for n, name in enumerate(self._names):
            port = switch.NODE_PORT + n
            node = {"name": name, "rack": rack_of(name), "address": args.address, "memory": args.memory}
            node |= {"listen": f"0.0.0.0:{port}", "advertise": f"{self._host}:{port}", "threads": 1}
            nodes.append(
                start([*self._places[n].enter, args.binary, "node", *flags(node)], args.out / "nodes.log")
            )
        return nodes

    def _bench(self, step: Step, enter: list[str], words: list[str], settings: Settings) -> Program:
        args = self._args
        usual = {"address": args.address, "start-at": step.start, "timeout": f"{args.timeout}s"}
        usual["record"] = args.out / f"{step.name}.{settings['part']}.record"
        command = [*enter, args.binary, "bench", *words, *flags(usual | settings)]
        command += ["--narrow-token"] * args.narrow_token
        return start(command, args.out / f"{step.name}.log")

    def _one_on_each_server(self, step: Step, command: str, settings: Settings) -> list[Program]:
        args, racks, parts = self._args, len(self._args.racks), []
        for part in range(self._rack, args.crowd, racks):
            n = part // racks
            own = settings | {"chunk-bytes": CHUNK_BYTES, "parts": args.crowd, "part": part}
            if part and command == "fanout":  # The pool cannot tell, since the rack has one address.
                own["local-node"] = self._names[n]
            place = self._places[n] if part else self._watchers_place
            parts.append(self._bench(step, place.enter, [command], own))
        return parts

    def _replay(self, step: Step, changes: Settings) -> Program:
        args = self._args
        shape = {name: vars(args)[name] for name in ("link", "mtu", "memory", "load", "seconds", "seed")}
        shape |= {
            "parts": len(args.racks),
            "part": self._rack,
            "start-at": step.start,
            "address": args.address,
        }
        servers = [
            f"--server={name}={place.pid}" for name, place in zip(self._names, self._places, strict=True)
        ]
        with self._trace.open("w") as trace:
            dump = [args.binary, "bench", "replay", "--store=sockets", "--dump", *servers, *flags(shape)]
            subprocess.run([*dump, f"--scale={args.scale}"], stdout=trace, check=True)
        if args.buffers:
            shape["buffers"] = args.buffers
        return self._bench(
            step, [], ["replay", str(self._trace), "--client-threads=1", *servers], shape | changes
        )

    def _fill(self, step: Step) -> Program:
        args = self._args
        pieces = min(_MOST_DATA_PIECES, len(args.racks) - 1)
        settings: Settings = {
            "start": step.start,
            "seconds": args.fill_seconds,
            "writers": args.nodes * 3 // 2,
        }
        settings["bytes"] = int(_MOST_FILLED * args.nodes * args.memory * pieces / (pieces + 1))
        return self._recorder("fill", settings, sorted(itertools.chain(*self._cold.values())))

    def _main_job(self, step: Step) -> list[Program]:
        args = self._args
        settings = {"start": step.start, "seconds": args.seconds, "seed": f"{args.seed}/{self._rack}"}
        return [self._replay(step, {}), self._recorder("witness", settings, self._cold.get(step.name, ()))]

    def _shrink(self, step: Step) -> list[Program]:
        """Every third node is stopped, with no drain. Its server's requests go on."""
        programs = self._main_job(step)
        sleep_until(step.start + SHRINK_AT * self._args.seconds)
        leaving = self.servers[self._rack % 3 :: 3]
        self.servers = [node for node in self.servers if node not in leaving]
        FaultLog(self._args.out).add("stop", self._names[self._rack % 3 :: 3], time.time(), step.end)
        for node in leaving:
            node.terminate()
        return [*programs, *leaving]

    def _get_lost(self, step: Step) -> list[Program]:
        replay = self._replay(step, {})
        begin, end = (step.start + share * self._args.seconds for share in RACK_OUTAGE)
        sleep_until(begin)
        with FaultLog(self._args.out).during("wipe", self._names):
            with switch.silenced():
                kill([replay, *self.servers])
                sleep_until(end)
            self.servers = self._start_nodes()
        return []

    def _audit(self, step: Step) -> list[Program]:
        """It ends by expecting an empty pool, and the main job's last Puts may come after any one Clear."""
        args = self._args
        sleep_until(step.start)
        auditor = self._recorder("audit", {"binary": args.binary, "name": "client-audit"})
        sleep_until(step.start + args.seconds + args.timeout)
        clear = [args.binary, "clear", NAMESPACE, f"--address={args.address}"]
        (first := start(clear, args.out / f"{step.name}.log")).wait()
        auditor.terminate()
        while auditor.poll() is None and time.time() < step.end - STATUS_S - 2 * _CLEAR_S:
            time.sleep(_CLEAR_S)
            start(clear, args.out / f"{step.name}.log").wait()
        return [first, auditor]

    def _recorder(self, module: str, settings: Mapping[str, object], cold: Sequence[int] = ()) -> Program:
        args = self._args
        usual = {"name": f"client-{self._rack}", "address": args.address, "out": args.out}
        usual |= {"prompts": PROMPTS_PER_S, "largest": int(_LARGEST_RECORDED_BYTES_PER_GBIT * args.link)}
        path = os.pathsep.join([str(Path(__file__).parent), os.environ.get("PYTHONPATH", "")])
        command = ["env", f"PYTHONPATH={path}", sys.executable, "-m", module, *flags(usual | dict(settings))]
        return start([*command, *(["--cold", *cold] if cold else [])], args.out / f"client-{module}.log")
