"""A name has two addresses of a healthy pool, and first one of a neighbour with another token.

New clients hear only the neighbour's refusal, and raise Rejected. Passes if five of them read the key.
"""

import json
import subprocess
import tempfile
from pathlib import Path

import kvtarn
from harness import run, start, wait_until
from lib import TOKEN
from verdict import verdict

NULL, folder = subprocess.DEVNULL, Path(tempfile.mkdtemp())
STALE, *OWN = "127.0.0.2", "127.0.0.11", "127.0.0.12"
LIST = ",".join(f"{ip}:7001" for ip in OWN)


def start_pool(ips: list[str], etcd_port: int, token: str) -> None:
    url = f"http://127.0.0.1:{etcd_port}"
    urls = [f"--listen-client-urls={url}", f"--advertise-client-urls={url}", f"--listen-peer-urls={url}0"]
    subprocess.Popen(["etcd", f"--data-dir={folder}/{etcd_port}", *urls], stdout=NULL, stderr=NULL)
    for ip in ips:
        start("meta", f"--name={ip}", f"--listen={ip}:7001", f"--etcd={url}", f"--token={token}", stderr=NULL)

    def is_ready() -> bool:
        said = run("status", "--json", f"--address={ips[0]}:7001", f"--token={token}", code=None).stdout
        return bool(json.loads(said or "{}").get("ready"))

    wait_until(is_ready, "a ready pool")


def read() -> str:
    with kvtarn.Client("pool.test:7001", token=TOKEN, timeout=30) as client:
        try:
            return "hit" if client.get("key") else "miss"
        except kvtarn.Rejected:
            return "Rejected"


start_pool(OWN, 2379, TOKEN)
start_pool([STALE], 2479, f"{TOKEN}-of-another")
flags = "--listen=127.0.0.1:7100", f"--address={LIST}", "--memory=16MiB", f"--token={TOKEN}"
start("node", "--name=n0", *flags, stderr=NULL)
writer = kvtarn.Client(LIST, token=TOKEN, replicas=1)
wait_until(lambda: writer.put("key", b"x").cached, "a Put")

(folder / "hosts").write_text("127.0.0.1 localhost\n" + "".join(f"{ip} pool.test\n" for ip in (STALE, *OWN)))
subprocess.run(["mount", "--bind", folder / "hosts", "/etc/hosts"], check=True)
ends = [read() for _ in range(5)]
verdict(set(ends) != {"hit"}, f"the reads ended as {ends}")
