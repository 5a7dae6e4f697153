"""Makes a small run on this machine, with a namespace for each of the many, and reports it. It needs root.

Other arguments go to play.py.
"""

import argparse
import os
import secrets
import subprocess
import sys
import time
from pathlib import Path

import network
from programs import flags
from report import report
from schedule import ETCDS

GETTING_READY_S = 8


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--racks", type=int, default=6)
    parser.add_argument("--meta-machines", type=int, default=ETCDS)
    parser.add_argument("--binary", required=True, type=Path)
    parser.add_argument("--out", required=True, type=Path, help="a new folder for the records")
    args, others = parser.parse_known_args()
    if os.getpid() != 1:
        os.execvp(network.ISOLATE[0], [*network.ISOLATE, sys.executable, *sys.argv])
    net = network.Routed([f"machine{index}" for index in range(args.meta_machines + args.racks)])
    os.environ["KVTARN_TOKEN"] = secrets.token_hex(16)
    usual = {"machines": ",".join(net.hosts.values()), "start": int(time.time()) + GETTING_READY_S}
    usual |= {"binary": args.binary, "nodes": 8, "crowd": 4 * args.racks, "meta-machines": args.meta_machines}
    play = [sys.executable, str(Path(__file__).with_name("play.py")), *flags(usual), *others]
    machines = [
        subprocess.Popen(
            [*net.enter(name), *play, f"--index={index}", f"--out={args.out / name}"], stdout=sys.stderr
        )
        for index, name in enumerate(net.hosts)
    ]
    for machine in machines:
        machine.wait()
    return report(args.out, args.binary)


if __name__ == "__main__":
    sys.exit(main())
