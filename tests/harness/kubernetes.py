"""Just enough of Kubernetes to run the chart's pods on this machine, where no real one can be had.

Each pod gets a loopback address, and its containers are given the chart's own commands, variables, volumes
and hooks. The API server knows pods and machines alone, and holds callers to the chart's roles. Scheduling,
resource limits, network policies and a StatefulSet's updates are left out.
"""

import contextlib
import itertools
import json
import os
import random
import re
import signal
import ssl
import subprocess
import threading
from dataclasses import dataclass, field
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qs, urlsplit

from harness.chart import find
from harness.program import BINARY

ACCOUNT = "/var/run/secrets/kubernetes.io/serviceaccount"


class HookFailed(Exception):
    """Helm would stop here. It carries the hook's log."""


@dataclass
class Pod:
    name: str
    machine: str
    ip: str
    template: dict
    mounts: dict[str, Path] = field(default_factory=dict)  # By the path that a container sees.
    process: subprocess.Popen | None = None
    uid: str = field(default_factory=lambda: os.urandom(8).hex())  # A successor may have the same name.

    @property
    def labels(self) -> dict[str, str]:
        return self.template["metadata"]["labels"]

    @property
    def fields(self) -> dict[str, str]:
        phase = "Running" if self.process else "Pending"
        names = {"metadata.name": self.name, "spec.nodeName": self.machine}
        return names | {"status.podIP": self.ip, "status.hostIP": self.ip, "status.phase": phase}


class Processes:
    """Runs a container as a plain process, by rewriting the paths and host names that it is given."""

    def start(self, cluster: "Cluster", pod: Pod, container: dict, command: list[str], env: dict, log):
        names = {path: str(folder) for path, folder in pod.mounts.items()} | cluster.hosts
        pattern = re.compile("|".join(map(re.escape, sorted(names, key=len, reverse=True))))

        def rewrite(text: str) -> str:
            return pattern.sub(lambda found: names[found[0]], text)

        for script in (file for folder in pod.mounts.values() for file in folder.glob("*.sh")):
            script.write_text(script.read_text().replace(f"={ACCOUNT}", f"={names[ACCOUNT]}"))
        env = {name: rewrite(value) for name, value in env.items()} | {"PATH": f"{BINARY.parent}:/usr/bin"}
        return subprocess.Popen(list(map(rewrite, command)), env=env, stdout=log, stderr=log, process_group=0)

    def run_hook(self, cluster: "Cluster", pod: Pod, container: dict, command: list[str], env: dict, log):
        self.start(cluster, pod, container, command, env, log).wait()

    def send_signal(self, pod: Pod, number: int) -> None:
        """Whatever a container has started ends with it."""
        pod.process.send_signal(number)
        pod.process.wait()
        with contextlib.suppress(ProcessLookupError):
            os.killpg(pod.process.pid, signal.SIGKILL)


class Cluster:
    def __init__(self, folder: Path, racks: dict[str, str], secret: dict[str, str], runtime) -> None:
        """`racks` is the label of each machine that runs a node, and `secret` is the user's Secret."""
        self.folder, self.racks, self.secret, self.runtime = folder, racks, secret, runtime
        self.namespace = f"test-{random.getrandbits(32):x}"
        self.objects: list[dict] = []
        self.hooks: list[dict] = []
        self.pods: dict[str, Pod] = {}
        self.terminated: list[Pod] = []
        self.hosts: dict[str, str] = {}
        self.deletions: list[str] = []  # The machine of each pod that was deleted through the API.
        self.taints: dict[str, list[str]] = {}  # By machine.
        self.deleted_machines: set[str] = set()
        self._replacers: list[threading.Thread] = []
        unseeded = random.SystemRandom()  # Tests that run side by side have one seed, and need two subnets.
        subnet = f"127.{unseeded.randrange(64, 255)}.{unseeded.randrange(255)}"
        self._addresses = (f"{subnet}.{number}" for number in itertools.count(1))
        self._machine_ips = {machine: next(self._addresses) for machine in racks}
        self._api = _serve_api(self)

    def new_address(self) -> str:
        return next(self._addresses)

    def apply(self, objects: list[dict]) -> None:
        """Starts the pods that are missing. A DaemonSet that rolls has its pods replaced at once.

        Unless this is the installation, Helm's hooks run first.
        """
        self.hooks = [each for each in objects if "helm.sh/hook" in each["metadata"].get("annotations", {})]
        if self.objects:
            self._run_hooks("pre-upgrade")
        self.objects = objects = [each for each in objects if each not in self.hooks]
        wanted, outgoing = [], []
        for owner in objects:
            name, spec = owner["metadata"]["name"], owner.get("spec", {})
            if spec.get("replicas") == 0:
                for pod in [pod for pod in self.pods.values() if pod.name.startswith(f"{name}-")]:
                    self._replacers.append(threading.Thread(target=self._delete, args=[pod]))
                    self._replacers[-1].start()
            for pod in self._pods_of(owner["kind"], name, spec):
                old = self.pods.get(pod.name)
                if old and "rollingUpdate" in spec.get("updateStrategy", {}) and old.template != pod.template:
                    del self.pods[pod.name]
                    if spec["updateStrategy"]["rollingUpdate"].get("maxSurge"):
                        outgoing.append(old)
                    else:
                        self.runtime.send_signal(old, signal.SIGTERM)
                if pod.name not in self.pods:
                    wanted.append(pod)
        for pod in wanted:
            self.start(pod)
        for pod in outgoing:
            self.terminate(pod)

    def _run_hooks(self, event: str) -> None:
        for hook in self.hooks:
            if event in hook["metadata"]["annotations"]["helm.sh/hook"].split(","):
                (pod,) = self._pods_of(hook["kind"], hook["metadata"]["name"], hook["spec"])
                self.start(pod)
                if self.pods.pop(pod.name).process.wait() != 0:
                    raise HookFailed(self.log(pod.name))

    def uninstall(self) -> None:
        """Runs Helm's hooks, and then deletes the pods that have a stop hook, in the background."""
        self._run_hooks("pre-delete")
        for pod in list(self.pods.values()):
            if "lifecycle" in pod.template["spec"]["containers"][0]:
                self._replacers.append(threading.Thread(target=self._delete, args=[pod]))
                self._replacers[-1].start()

    def terminate(self, pod: Pod) -> None:
        """Ends a pod that has no hook, in the background."""
        self.terminated.append(pod)
        self._replacers.append(threading.Thread(target=self.runtime.send_signal, args=[pod, signal.SIGTERM]))
        self._replacers[-1].start()

    def _pods_of(self, kind: str, name: str, spec: dict):
        if kind == "DaemonSet":
            for machine, ip in self._machine_ips.items():
                yield Pod(f"{name}-{machine}", machine, ip, spec["template"])
        elif kind == "StatefulSet":
            for pod in (f"{name}-{number}" for number in range(spec["replicas"])):
                find(self.objects, "Service", spec["serviceName"])
                host = f"{pod}.{spec['serviceName']}.{self.namespace}.svc"
                yield Pod(pod, pod, self.hosts.setdefault(host, next(self._addresses)), spec["template"])
        elif kind == "Job":
            yield Pod(name, name, next(self._addresses), spec["template"])

    def start(self, pod: Pod) -> None:
        self.pods[pod.name] = pod
        volumes = self._make_volumes(pod)
        (main,) = pod.template["spec"]["containers"]
        for container in (*pod.template["spec"].get("initContainers", []), main):
            mounts = container.get("volumeMounts", [])
            pod.mounts = {mount["mountPath"]: volumes[mount["name"]] for mount in mounts}
            pod.mounts[ACCOUNT] = volumes[ACCOUNT]
            process = self._launch(self.runtime.start, pod, container, container["command"])
            assert container is main or process.wait() == 0, self.log(pod.name)
        pod.process = process

    def _launch(self, how, pod: Pod, container: dict, command: list[str]):
        env = {"KUBERNETES_SERVICE_HOST": "127.0.0.1", "KUBERNETES_SERVICE_PORT": str(self._api.server_port)}

        def expand(text: str) -> str:
            return re.sub(r"\$\((\w+)\)", lambda found: env.get(found[1], found[0]), text)

        for entry in container.get("env", []):
            source = entry.get("valueFrom")
            env[entry["name"]] = (
                pod.fields[source["fieldRef"]["fieldPath"]] if source else expand(entry["value"])
            )
        with open(self.folder / f"{pod.name}.log", "a") as log:
            return how(self, pod, container, list(map(expand, command)), env, log)

    def _make_volumes(self, pod: Pod) -> dict[str, Path]:
        spec, own = pod.template["spec"], self.folder / "volumes" / f"{pod.name}-{pod.uid}"

        def make(folder: Path, files: dict[str, str], mode: int = 0o777) -> Path:
            if not folder.exists():
                folder.mkdir(parents=True)
                folder.chmod(mode)
            for name, text in files.items():
                (folder / name).write_text(text)
            return folder

        account = {"token": spec.get("serviceAccountName", ""), "namespace": self.namespace}
        volumes = {
            ACCOUNT: make(own / "account", account | {"ca.crt": (self.folder / "api.crt").read_text()})
        }
        volumes["data"] = make(self.claim(pod.name), {})
        for volume in spec.get("volumes", []):
            folder, files, mode = own / volume["name"], {}, 0o777
            if "secret" in volume:
                files = {item["path"]: self.secret[item["key"]] for item in volume["secret"]["items"]}
            elif "configMap" in volume:
                files = find(self.objects, "ConfigMap", volume["configMap"]["name"])["data"]
            elif volume.get("hostPath", {}).get("path") == "/dev/shm":
                folder = self.shared_memory / pod.machine
            elif "hostPath" in volume:
                folder, mode = self.folder / "machines" / pod.machine / volume["hostPath"]["path"][1:], 0o755
            volumes[volume["name"]] = make(folder, files, mode)
        return volumes

    def claim(self, pod: str) -> Path:
        """The volume that a StatefulSet keeps for the pod of that name."""
        return self.folder / "volumes" / f"claim-{pod}"

    @property
    def shared_memory(self) -> Path:
        """Holds each machine's /dev/shm."""
        return Path("/dev/shm") / f"kvtarn-{self.namespace}"

    def _stop(self, pod: Pod) -> None:
        (main,) = pod.template["spec"]["containers"]
        self._launch(self.runtime.run_hook, pod, main, main["lifecycle"]["preStop"]["exec"]["command"])
        self.runtime.send_signal(pod, signal.SIGTERM)

    def _delete(self, pod: Pod) -> None:
        self._stop(pod)
        del self.pods[pod.name]

    def replace(self, pod: Pod) -> None:
        """Deletes a DaemonSet's pod in the background, and starts its successor."""

        def work() -> None:
            self._stop(pod)
            owner = find(self.objects, "DaemonSet", pod.name.removesuffix(f"-{pod.machine}"))
            self.start(Pod(pod.name, pod.machine, pod.ip, owner["spec"]["template"]))

        self.deletions.append(pod.machine)
        self._replacers.append(threading.Thread(target=work))
        self._replacers[-1].start()

    def allows(self, account: str, verb: str, resource: str) -> bool:
        for binding in (each for each in self.objects if each["kind"].endswith("RoleBinding")):
            if {"kind": "ServiceAccount", "name": account, "namespace": self.namespace} in binding[
                "subjects"
            ]:
                find(self.objects, "ServiceAccount", account)
                rules = find(self.objects, binding["roleRef"]["kind"], binding["roleRef"]["name"])["rules"]
                if any(verb in rule["verbs"] and resource in rule["resources"] for rule in rules):
                    return True
        return False

    def log(self, pod: str) -> str:
        return (self.folder / f"{pod}.log").read_text()

    def close(self) -> None:
        self._api.shutdown()
        for pod in self.terminated:
            self.runtime.send_signal(pod, signal.SIGKILL)
        for thread in self._replacers:
            thread.join()
        for pod in self.pods.values():
            if pod.process:
                self.runtime.send_signal(pod, signal.SIGKILL)
            print(f"--- {pod.name}", *self.log(pod.name).splitlines()[-8:], sep="\n")
        subprocess.run(["rm", "-rf", self.shared_memory, self.folder / "volumes", self.folder / "machines"])


def _matches(values: dict[str, str], selector: str) -> bool:
    terms = (re.fullmatch(r"([\w./-]+)(!?)=([\w.-]+)", term).groups() for term in selector.split(",") if term)
    return all((values.get(name) == value) != bool(negated) for name, negated, value in terms)


def _machine(cluster: Cluster, name: str) -> dict:
    taints = [{"key": key} for key in cluster.taints.get(name, [])]
    labels = {"kvtarn/rack": cluster.racks[name]}
    return {"kind": "Node", "metadata": {"labels": labels}, "spec": {"taints": taints} if taints else {}}


def _serve_api(cluster: Cluster) -> ThreadingHTTPServer:
    class Handler(BaseHTTPRequestHandler):
        def answer(self) -> dict | None:
            url, account = urlsplit(self.path), self.headers["Authorization"].removeprefix("Bearer ")
            if machine := re.fullmatch("/api/v1/nodes/(.+)", url.path):
                return _machine(cluster, machine[1]) if cluster.allows(account, "get", "nodes") else None
            if url.path == "/api/v1/nodes":
                name = parse_qs(url.query)["fieldSelector"][0].removeprefix("metadata.name=")
                if "watch=1" in url.query:  # It ends after its first event, as a real one may.
                    event = {"type": "ADDED", "object": _machine(cluster, name)}
                    return event if cluster.allows(account, "watch", "nodes") else None
                items = [] if name in cluster.deleted_machines else [_machine(cluster, name)]
                return {"items": items} if cluster.allows(account, "list", "nodes") else None
            assert url.path == f"/api/v1/namespaces/{cluster.namespace}/pods"
            if not cluster.allows(
                account, {"GET": "list", "DELETE": "deletecollection"}[self.command], "pods"
            ):
                return None
            query = {name: value for name, (value,) in parse_qs(url.query, keep_blank_values=True).items()}
            pods = [
                pod
                for pod in list(cluster.pods.values())
                if _matches(pod.labels, query["labelSelector"])
                and _matches(pod.fields, query["fieldSelector"])
            ]
            for pod in pods if self.command == "DELETE" else []:
                cluster.replace(pod)
            return {"items": [{"metadata": {"name": pod.name}} for pod in pods]}

        def do_GET(self) -> None:
            answer = self.answer()
            body = json.dumps(answer).encode()
            self.send_response(403 if answer is None else 200)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        def do_DELETE(self) -> None:
            self.do_GET()

        def log_message(self, *arguments: object) -> None:
            pass

    certificate, key = cluster.folder / "api.crt", cluster.folder / "api.key"
    request = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=api -addext subjectAltName=IP:127.0.0.1"
    subprocess.run([*request.split(), "-out", certificate, "-keyout", key], check=True, capture_output=True)
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(certificate, key)
    server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    server.socket = tls.wrap_socket(server.socket, server_side=True)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server
