"""deploy/Dockerfile, built by Podman, and the chart's pool run from it."""

import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest
from conftest import AUTHORITIES
from harness.chart import find, render
from harness.chart_pool import install_upgrade_and_roll_back, new_cluster
from harness.kubernetes import Cluster, Pod
from harness.program import TREE

IMAGE = "localhost/kvtarn"
# Podman would otherwise ask for higher limits than this process may have.
AS_HERE = ("--network=host", "--ulimit=nofile=4096:4096", "--ulimit=nproc=4096:4096")


class Podman:
    """A runtime for harness.kubernetes, with a store of its own."""

    def __init__(self, folder: Path) -> None:
        self.command = ["podman", f"--root={folder}/root", f"--runroot={folder}/run", "--runtime=runc"]
        self.command += [
            "--cgroup-manager=cgroupfs",
            "--events-backend=none",
            "--storage-opt=overlay.skip_mount_home=true",
        ]

    def __call__(self, *args: object) -> str:
        result = subprocess.run([*self.command, *map(str, args)], capture_output=True, text=True)
        assert result.returncode == 0, result.stdout[-4000:] + result.stderr[-4000:]
        return result.stdout

    def start(self, cluster: Cluster, pod: Pod, container: dict, command: list[str], env: dict, log):
        security = container["securityContext"]
        flags = ["--rm", "--replace", f"--name={pod.uid}", *AS_HERE, "--entrypoint=", "--cap-drop=ALL"]
        flags += [f"--cap-add={name}" for name in security["capabilities"].get("add", [])]
        flags += [f"--user={security['runAsUser']}"] if "runAsUser" in security else []
        flags += ["--read-only", "--read-only-tmpfs=false"] if security.get("readOnlyRootFilesystem") else []
        flags += [f"--volume={folder}:{path}" for path, folder in pod.mounts.items()]
        flags += [f"--add-host={host}:{ip}" for host, ip in cluster.hosts.items()]
        flags += [f"--env={name}={value}" for name, value in env.items()]
        return subprocess.Popen(
            [*self.command, "run", *flags, container["image"], *command], stdout=log, stderr=log
        )

    def run_hook(self, cluster: Cluster, pod: Pod, container: dict, command: list[str], env: dict, log):
        log.write(self("exec", pod.uid, *command))

    def send_signal(self, pod: Pod, number: int) -> None:
        if pod.process.poll() is None:
            subprocess.run([*self.command, "kill", f"--signal={int(number)}", pod.uid], capture_output=True)
        pod.process.wait()


@pytest.fixture
def podman(tmp_path):
    """Its Debian images are made from Debian's packages, so that no registry of images is needed."""
    # Podman refuses a path as long as tmp_path.
    store = Path(tempfile.mkdtemp(prefix="podman-"))
    podman, base = Podman(store), tmp_path / "debian.tar"
    hook = f"--customize-hook=upload {AUTHORITIES} /etc/pip-authorities.crt"
    subprocess.run(["mmdebstrap", "--quiet", "--variant=minbase", hook, "bookworm", base], check=True)
    podman("import", "--change=ENV PIP_CERT=/etc/pip-authorities.crt", base, "docker.io/library/debian:12")
    podman("tag", "docker.io/library/debian:12", "docker.io/library/debian:12-slim")
    base.unlink()
    yield podman
    podman("rm", "--all", "--force")
    podman("rmi", "--all", "--force")
    shutil.rmtree(store, ignore_errors=True)


def test_the_image_builds_and_runs_the_charts_pool(podman, tmp_path):
    ignored = f"--ignorefile={TREE}/deploy/Dockerfile.dockerignore"
    podman(
        "build",
        "--pull=never",
        "--network=host",
        ignored,
        f"--file={TREE}/deploy/Dockerfile",
        f"--tag={IMAGE}:test",
        TREE,
    )
    print(podman("images", IMAGE))
    values = {"image": {"repository": IMAGE, "tag": "test"}}
    with new_cluster(tmp_path, podman) as cluster:
        install_upgrade_and_roll_back(cluster, values)

    # The example engine's way to get the client. This machine's Python stands in for the engine's.
    engine = find(
        render(values | {"engine": {"enabled": True, "model": "m", "revision": "r"}}),
        "Deployment",
        "pool-engine",
    )
    (copier,) = engine["spec"]["template"]["spec"]["initContainers"]
    (client := tmp_path / "client").mkdir()
    client.chmod(0o777)
    volume = f"--volume={client}:{copier['volumeMounts'][0]['mountPath']}"
    podman("run", "--rm", *AS_HERE, "--entrypoint=", volume, copier["image"], *copier["command"])
    first_hit = [sys.executable, Path(__file__).with_name("first_hit.py")]
    assert subprocess.check_output(first_hit, env={"PYTHONPATH": client, "PATH": "/usr/bin"}) == b"hit\n"
