"""A real API server, controller manager and scheduler on loopback, with machines that are only records: no
kubelet runs.

Needs kube-apiserver, kube-controller-manager, kube-scheduler, kubectl, helm, etcd and openssl on the path.
"""

import json
import os
import subprocess
import tempfile
import time
from pathlib import Path

FOLDER = Path(tempfile.mkdtemp())
CHART = "kvtarn deploy/helm/kvtarn -n kvtarn --set image.repository=example.invalid/kvtarn"
os.environ |= {"KUBECONFIG": f"{FOLDER}/config", "HOME": str(FOLDER)}


def sh(command, text=None, check=True):
    ended = subprocess.run(
        command, shell=True, input=text, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT
    )
    assert ended.returncode == 0 or not check, f"{command}\n{ended.stdout}"
    return ended


def _start(command):
    subprocess.Popen(
        command.split(), stdout=subprocess.DEVNULL, stderr=open(FOLDER / f"{command.split()[0]}.log", "w")
    )


def cluster():
    """Six machines with eight GPUs each and six with none, after steps 2 and 3 of docs/kubernetes.md."""
    sh(f"openssl genrsa -out {FOLDER}/key 2048; echo 'test,admin,1,system:masters' > {FOLDER}/tokens")
    _start(
        f"etcd --data-dir={FOLDER}/etcd --listen-client-urls=http://127.0.0.1:2379 "
        "--advertise-client-urls=http://127.0.0.1:2379 --listen-peer-urls=http://127.0.0.1:2380"
    )
    _start(
        f"kube-apiserver --etcd-servers=http://127.0.0.1:2379 --bind-address=127.0.0.1 --advertise-address=127.0.0.1 "
        f"--endpoint-reconciler-type=none --cert-dir={FOLDER} --service-cluster-ip-range=10.96.0.0/16 "
        f"--service-account-key-file={FOLDER}/key --service-account-signing-key-file={FOLDER}/key "
        f"--service-account-issuer=https://127.0.0.1:6443 --token-auth-file={FOLDER}/tokens --authorization-mode=RBAC "
        "--disable-admission-plugins=TaintNodesByCondition"
    )
    while not (FOLDER / "apiserver.crt").exists():
        time.sleep(0.2)
    sh(
        f"kubectl config set-cluster c --server=https://127.0.0.1:6443 --certificate-authority={FOLDER}/apiserver.crt;"
        "kubectl config set-credentials u --token=test; kubectl config set-context c --cluster=c --user=u; kubectl config use-context c"
    )
    while sh("kubectl get --raw /readyz", check=False).returncode:
        time.sleep(0.5)
    common = f"--kubeconfig={FOLDER}/config --leader-elect=false --secure-port=0"
    _start(
        f"kube-controller-manager {common} --controllers=*,-nodelifecycle --flex-volume-plugin-dir={FOLDER}/flex"
    )
    _start(f"kube-scheduler {common}")
    items = []
    for n in range(12):
        name = f"gpu-{n}" if n < 6 else f"cpu-{n}"
        room = {"cpu": "64", "memory": "1000G", "pods": "110"} | ({"nvidia.com/gpu": "8"} if n < 6 else {})
        labels = {"kubernetes.io/hostname": name} | (
            {"kvtarn/node": "true", "kvtarn/rack": f"r{n}"} if n < 6 else {}
        )
        items.append(
            dict(
                apiVersion="v1",
                kind="Node",
                metadata=dict(name=name, labels=labels),
                spec=dict(taints=[dict(key="nvidia.com/gpu", effect="NoSchedule")] * (n < 6)),
                status=dict(capacity=room, allocatable=room, conditions=[dict(type="Ready", status="True")]),
            )
        )
        items.append(
            dict(
                apiVersion="v1",
                kind="PersistentVolume",
                metadata=dict(name=name),
                spec=dict(
                    capacity=dict(storage="4Gi"), accessModes=["ReadWriteOnce"], hostPath=dict(path="/unused")
                ),
            )
        )
    sh("kubectl create -f -", json.dumps(dict(apiVersion="v1", kind="List", items=items)))
    sh("""set -e; cd "$(mktemp -d)"
      kvtarn token --new > token
      kvtarn token --token-file token --monitor > monitor-token
      kvtarn token --token-file token --write 'default/*' > engine-token
      kubectl create namespace kvtarn
      kubectl -n kvtarn create secret generic kvtarn --from-file=.""")


def pods(component):
    return json.loads(
        sh(f"kubectl -n kvtarn get pods -o json -l app.kubernetes.io/component={component}").stdout
    )["items"]
