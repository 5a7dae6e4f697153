"""A machine with a metadata server. The first three also have etcd, and the third gets lost."""

import argparse
import itertools
import math
import time
from pathlib import Path

import switch
from history import FaultLog, digest
from load import POPULAR_PROMPTS
from logs import keep_meta_log
from programs import Program, flags, kill, sleep_until, start
from schedule import (
    ETCD_PEER_PORT,
    ETCD_PORT,
    ETCDS,
    MAIN_JOBS,
    META_OUTAGE,
    META_PORT,
    PROMPTS_PER_S,
    Step,
    cold_prompts,
    meta_name,
)
from traffic import prompt

_OLDEST_PROMPT_S = 600  # No recording client goes further back.


class MetaMachine:
    def __init__(self, args: argparse.Namespace, scratch: Path) -> None:
        self._args, self._scratch = args, scratch
        self._name, self._host = meta_name(args.index), args.metas[args.index]
        self._log = scratch / f"{self._name}.log"
        self._audit_offset = math.inf  # Where the log stood when the main job had ended.
        self.servers = self._start()

    def play(self, step: Step) -> list[Program]:
        if step.kind != "losses":
            return []
        if self._args.index == ETCDS - 1:
            self._get_lost(*(step.start + share * self._args.seconds for share in META_OUTAGE))
        sleep_until(step.start + self._args.seconds + self._args.timeout / 2)
        self._audit_offset = self._log.stat().st_size
        return []

    def close(self) -> None:
        kill(self.servers)
        args = self._args
        numbers = [
            *range(POPULAR_PROMPTS),
            *range(int((args.start - _OLDEST_PROMPT_S) * PROMPTS_PER_S), int(time.time() * PROMPTS_PER_S)),
        ]
        for rack in range(len(args.racks)):
            numbers += itertools.chain(*cold_prompts(args, rack).values())
        recorded = {digest(namespace, key) for namespace, keys in map(prompt, numbers) for key in keys}
        keep_meta_log(self._log, args.out, recorded, self._audit_offset)

    def _get_lost(self, begin: float, end: float) -> None:
        sleep_until(begin)
        with FaultLog(self._args.out).during("kill", [self._name, self._name.replace("meta", "etcd")]):
            with switch.silenced():
                kill(self.servers)
                sleep_until(end)
            self.servers = self._start()

    def _start(self) -> list[Program]:
        args, url = self._args, f"http://{self._host}"
        etcds = args.metas[:ETCDS]
        members = (f"{meta_name(index)}=http://{host}:{ETCD_PEER_PORT}" for index, host in enumerate(etcds))
        etcd = {
            "name": self._name,
            "data-dir": self._scratch / "etcd",
            "listen-client-urls": f"{url}:{ETCD_PORT}",
            "advertise-client-urls": f"{url}:{ETCD_PORT}",
            "listen-peer-urls": f"{url}:{ETCD_PEER_PORT}",
            "initial-advertise-peer-urls": f"{url}:{ETCD_PEER_PORT}",
            "initial-cluster": ",".join(members),
            "heartbeat-interval": 30,
            "election-timeout": 300,
            "pre-vote": "true",
        }
        meta = {
            "name": self._name,
            "listen": f"{self._host}:{META_PORT}",
            "etcd": ",".join(f"http://{host}:{ETCD_PORT}" for host in etcds),
        }
        if {"fill", *MAIN_JOBS} & set(
            args.steps
        ):  # The checker needs every object, and chunks are scaled down.
            meta["log-level"] = "debug"
            meta["least-piece"] = str(max(4096, int(args.scale * 256 * 1024)))
        servers = [start(["etcd", *flags(etcd)], args.out / "etcd.log")] if args.index < ETCDS else []
        return [*servers, start([args.binary, "meta", *flags(meta), *args.meta_flag], self._log)]
