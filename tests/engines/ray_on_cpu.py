"""Lets vLLM place its workers with Ray on a machine that has no GPU.

vLLM gives Ray no name for a CPU's devices. Here they are Ray's GPUs, which are only counted. The executor,
the actors and their queues are the real ones.
"""

import contextlib
import json
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

from harness import free_address, wait_until


def install() -> None:
    from vllm.platforms.cpu import CpuPlatform

    CpuPlatform.ray_device_key = "GPU"


@contextlib.contextmanager
def cluster(log: Path, devices: int) -> Iterator[dict[str, str]]:
    """One node on loopback. Gives the variables with which a server finds it."""
    host, port = (address := free_address()).split(":")
    command = ["ray", "start", "--head", "--block", f"--node-ip-address={host}", f"--port={port}"]
    command += ["--include-dashboard=false", "--disable-usage-stats", f"--object-store-memory={100 << 20}"]
    command += ["--num-cpus=0", f"--num-gpus={devices}"]
    with (
        tempfile.TemporaryDirectory() as short,  # The path of a socket has a limit.
        log.open("w") as output,
        subprocess.Popen([*command, f"--temp-dir={short}"], stdout=output, stderr=output) as head,
    ):
        try:
            wait_until(Path(short, "ray_current_cluster").exists, "Ray is up", timeout=300)
            # An actor needs the name before it loads vLLM's plug-ins.
            job = {"runtime_env": {"worker_process_setup_hook": f"{__name__}.install"}}
            yield {"RAY_ADDRESS": address, "RAY_JOB_CONFIG_JSON_ENV_VAR": json.dumps(job)}
        finally:
            head.terminate()
