"""What only a real API server shows of the chart: how it merges objects, and which changes it refuses."""

import contextlib
import json
import os
import subprocess
import uuid
from collections.abc import Iterator
from pathlib import Path

import pytest
from harness import free_address, wait_until
from harness.program import TREE

BIN = Path(os.environ["KUBERNETES_BIN"])
CHART = [str(TREE / "deploy/helm/kvtarn"), "--set=image.repository=example.net/kvtarn", "--no-hooks"]


class Namespace:
    def __init__(self, config: Path) -> None:
        self._config, self.name = config, uuid.uuid4().hex

    def run(self, program: str, *words: str, text: str | None = None, check: bool = True) -> str:
        command = [str(BIN / program), f"--kubeconfig={self._config}", f"--namespace={self.name}", *words]
        home = {"HOME": str(self._config.parent)}
        ended = subprocess.run(command, input=text, capture_output=True, text=True, env=home, check=False)
        assert ended.returncode == 0 or not check, ended.stderr
        return ended.stdout

    def variables(self, component: str) -> dict[str, str | None]:
        found = json.loads(self.run("kubectl", "get", "daemonset", f"pool-{component}", "--output=json"))
        (container,) = found["spec"]["template"]["spec"]["containers"]
        return {each["name"]: each.get("value") for each in container["env"]}


@pytest.fixture(scope="module")
def kubeconfig(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    folder, token = tmp_path_factory.mktemp("kubernetes"), uuid.uuid4().hex
    key, certificate, config = folder / "key", folder / "certificate", folder / "config"
    api, etcd, peer = free_address(), f"http://{free_address()}", f"http://{free_address()}"
    request = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=api -addext subjectAltName=IP:127.0.0.1"
    subprocess.run([*request.split(), "-out", certificate, "-keyout", key], check=True, capture_output=True)
    (folder / "tokens").write_text(f"{token},admin,1,system:masters\n")
    server = {"server": f"https://{api}", "certificate-authority": str(certificate)}
    access = {
        "clusters": [{"name": "own", "cluster": server}],
        "users": [{"name": "admin", "user": {"token": token}}],
        "contexts": [{"name": "own", "context": {"cluster": "own", "user": "admin"}}],
    }
    config.write_text(json.dumps({"apiVersion": "v1", "kind": "Config", "current-context": "own"} | access))
    commands = [
        f"""etcd --data-dir={folder}/etcd --listen-client-urls={etcd} --advertise-client-urls={etcd}
            --listen-peer-urls={peer}""",
        f"""{BIN}/kube-apiserver --etcd-servers={etcd} --bind-address=127.0.0.1 --advertise-address=127.0.0.1
            --secure-port={api.rpartition(":")[2]} --endpoint-reconciler-type=none
            --tls-cert-file={certificate} --tls-private-key-file={key} --token-auth-file={folder}/tokens
            --authorization-mode=RBAC --service-account-key-file={key} --service-account-issuer=test
            --service-account-signing-key-file={key} --service-cluster-ip-range=10.96.0.0/24""",
    ]
    with contextlib.ExitStack() as stack:
        for command in commands:
            stack.callback(stack.enter_context(subprocess.Popen(command.split())).kill)
        anybody = Namespace(config)
        wait_until(lambda: anybody.run("kubectl", "get", "--raw=/readyz", check=False) == "ok", "it", 120)
        yield config


@pytest.fixture
def namespace(kubeconfig: Path) -> Namespace:
    namespace = Namespace(kubeconfig)
    namespace.run("kubectl", "create", "namespace", namespace.name)
    return namespace


@pytest.mark.parametrize("how", ["--server-side=true", "--server-side=false"])
def test_a_setting_of_the_charts_own_is_changed_and_rolled_back(namespace: Namespace, how: str) -> None:
    namespace.run("helm", "install", "pool", *CHART, how)
    first = namespace.variables("node")
    namespace.run("helm", "upgrade", "pool", *CHART, how, "--set=node.settings.memory-dir=/dev/shm/kept")
    assert namespace.variables("node") == first | {"KVTARN_MEMORY_DIR": "/dev/shm/kept"}
    assert namespace.variables("janitor")["FOLDER"] == "/dev/shm/kept"
    namespace.run("helm", "rollback", "pool", "1", "--no-hooks", how)
    assert namespace.variables("node") == first


def test_a_chart_that_is_rendered_and_applied_is_upgraded(namespace: Namespace) -> None:
    prune = ["--prune", "--selector=app.kubernetes.io/instance=pool"]
    jobs = []
    for memory in ("1GB", "2GB", "1GB"):
        objects = namespace.run("helm", "template", "pool", *CHART, f"--set=node.memory={memory}")
        namespace.run("kubectl", "apply", "--filename=-", *prune, text=objects)
        assert namespace.variables("node")["KVTARN_MEMORY"] == memory
        (job,) = json.loads(namespace.run("kubectl", "get", "jobs", "--output=json"))["items"]
        jobs.append(job["metadata"]["uid"])
    assert len(set(jobs)) == 3
