"""One machine's part in a run on many. Start it as root on each, with the same arguments but for --index.

The machines exchange nothing but the time. The pool's token is in KVTARN_TOKEN. README.md has the rest.
"""

import argparse
import dataclasses
import json
import os
import subprocess
import sys
import tempfile
import threading
from pathlib import Path

import clocks
import gauges
import schedule
from meta_machine import MetaMachine
from programs import kill, sleep_until
from rack_machine import RackMachine


def start_gauges(args: argparse.Namespace) -> None:
    timing = gauges.note_round_trips if args.index else clocks.serve
    threading.Thread(target=timing, args=(args.machines[0], args.out), daemon=True).start()
    threading.Thread(
        target=gauges.note_load, args=(args.machines[args.index - 1], args.out), daemon=True
    ).start()
    threading.Thread(target=gauges.note_details, args=(args.out,), daemon=True).start()


def note_status(args: argparse.Namespace, step: schedule.Step) -> None:
    asked = subprocess.run(
        [args.binary, "status", "--json", f"--address={args.address}"], stdout=subprocess.PIPE, check=False
    )
    status = json.loads(asked.stdout or "{}")
    nodes = [node for node in status.get("nodes", []) if node["up"]]
    used, capacity = (sum(node[name] for node in nodes) for name in ("memory_used_bytes", "memory_bytes"))
    status |= {"nodes": len(nodes), "fill": round(gauges.ratio(used, capacity), 4)}
    (args.out / f"{step.name}.step").write_text(json.dumps(dataclasses.asdict(step) | {"status": status}))


def play(args: argparse.Namespace, machine: MetaMachine | RackMachine, step: schedule.Step) -> bool:
    """Whether the step's programs ended well, and the servers outlived it."""
    programs = machine.play(step)
    sleep_until(step.end - schedule.STATUS_S)
    failed = sum(program.poll() != 0 for program in programs)
    dead = sum(server.poll() is not None for server in machine.servers)
    kill(programs)
    print(f"{step.name}: {failed} of {len(programs)} programs failed, and {dead} servers died", flush=True)
    if args.index == len(args.metas):
        note_status(args, step)
    sleep_until(step.end)
    return not failed and not dead


def main() -> int:
    args = schedule.parse(__doc__)
    if "KVTARN_TOKEN" not in os.environ:
        sys.exit("play.py: put the pool's token in KVTARN_TOKEN")
    args.out.mkdir(parents=True)
    shape = {
        name: vars(args)[name] for name in ("index", "metas", "racks", "nodes", "link", "mtu", "seconds")
    }
    (args.out / "machine.shape").write_text(json.dumps(shape))
    start_gauges(args)
    with tempfile.TemporaryDirectory(prefix="kvtarn-machine-") as scratch:
        role = MetaMachine if args.index < len(args.metas) else RackMachine
        machine = role(args, Path(scratch))
        try:
            outcomes = [play(args, machine, step) for step in schedule.steps(args)]
        finally:
            machine.close()
    if not all(outcomes):
        return 1
    (args.out / "machine.finished").touch()
    return 0


if __name__ == "__main__":
    sys.exit(main())
