"""deploy/helm, as far as it can be judged without running it."""

import json
import re
import tomllib

import kvtarn
import pytest
from harness import run
from harness.chart import CHART, find, helm, kubernetes_validate, render, roll_job, yaml
from harness.program import TREE
from kvtarn.engines._cache import Settings

EVERYTHING = {
    "image": {"repository": "example.net/kvtarn", "pullSecrets": ["registry"]},
    "etcd": {"storageClass": "fast"},
    "meta": {"servers": 5, "settings": {"shards": 128, "no-fan-out": True}},
    "node": {"ssdFolders": ["/mnt/a", "/mnt/b"], "settings": {"max-rate": 5_000_000_000}},
    "monitoring": {"enabled": True, "labels": {"release": "prometheus"}},
    "engine": {
        "enabled": True,
        "model": "org/model",
        "revision": "v1",
        "arguments": ["--max-model-len", "4096"],
    },
}
OWN_ETCD = {
    "etcd": {"urls": ["https://a:2379", "https://b:2379"], "tlsSecret": "etcd"},
    "node": {"ssdFolders": []},
}
each_variant = pytest.mark.parametrize(
    "values", [{}, EVERYTHING, OWN_ETCD], ids=["default", "all", "own etcd"]
)


def pod_of(objects: list[dict], kind: str, name: str) -> dict:
    return find(objects, kind, name)["spec"]["template"]


def variables_of(pod: dict) -> dict[str, str | None]:
    return {entry["name"]: entry.get("value") for entry in pod["spec"]["containers"][0]["env"]}


def test_helm_finds_no_fault():
    assert helm.lint(CHART, EVERYTHING, strict=True)["errors"] == []


@each_variant
@pytest.mark.parametrize("version", ["1.27", "1.37"])
def test_kubernetes_would_accept_it(values, version):
    objects = render(values)
    assert len(objects) > 10
    for each in objects:
        if each["apiVersion"] != "monitoring.coreos.com/v1":  # No package that we know of has these schemas.
            kubernetes_validate.validate(each, version, strict=True)
        if pod := each.get("spec", {}).get("template"):
            assert (
                each["spec"].get("selector", {}).get("matchLabels", {}).items()
                <= pod["metadata"]["labels"].items()
            )
            volumes = {volume["name"] for volume in pod["spec"].get("volumes", [])}
            volumes |= {claim["metadata"]["name"] for claim in each["spec"].get("volumeClaimTemplates", [])}
            containers = pod["spec"]["containers"] + pod["spec"].get("initContainers", [])
            assert {
                mount["name"] for container in containers for mount in container["volumeMounts"]
            } == volumes


def test_the_validator_can_object():
    misspelt = find(render({}), "StatefulSet", "pool-meta")
    misspelt["spec"]["replica"] = 3
    with pytest.raises(kubernetes_validate.ValidationError):
        kubernetes_validate.validate(misspelt, "1.37", strict=True)


@each_variant
@pytest.mark.parametrize(("kind", "role"), [("StatefulSet", "meta"), ("DaemonSet", "node")])
def test_it_uses_only_real_settings(values, kind, role):
    names = (name for name in variables_of(pod_of(render(values), kind, f"pool-{role}")) if "KVTARN_" in name)
    flags = {"--" + name.removeprefix("KVTARN_").lower().replace("_", "-") for name in names}
    # --address is for the `kvtarn status` that runs in the pod.
    assert flags - set(re.findall(r"--[a-z-]+", run(role, "--help").stdout)) <= {"--address"}


def test_values_reach_the_servers_as_they_were_written():
    node = variables_of(pod_of(render(EVERYTHING), "DaemonSet", "pool-node"))
    assert node["KVTARN_MAX_RATE"] == "5000000000"
    objects = render(OWN_ETCD)
    assert (
        variables_of(pod_of(objects, "StatefulSet", "pool-meta"))["KVTARN_ETCD"]
        == "https://a:2379,https://b:2379"
    )
    assert not [each for each in objects if each["metadata"]["name"] == "pool-etcd"]


@pytest.mark.parametrize(
    ("values", "complaint"),
    [
        ({"image": {}}, "image.repository"),
        ({"node": {"memroy": "1GB"}}, "memroy"),
        ({"node": {"memory": "96Gi"}}, "memory"),
        ({"node": {"settings": {"keep-memory": "1h", "keep_memory": "2h"}}}, "given twice"),
        ({"engine": {"enabled": True, "model": "m"}}, "engine.revision"),
    ],
)
def test_a_bad_value_is_named(values, complaint):
    with pytest.raises(helm.HelmError, match=complaint):
        render(values)


@pytest.mark.parametrize(
    ("settings", "wait"),
    [({}, "1h"), *(({name: "6h"}, "6h") for name in ("keep-memory", "keep_memory", "KEEP_MEMORY"))],
)
def test_the_janitor_keeps_memory_for_as_long_as_the_node_would(settings: dict, wait: str) -> None:
    janitor = pod_of(render({"node": {"settings": settings}}), "DaemonSet", "pool-janitor")
    assert variables_of(janitor)["KEEP"] == wait
    assert '--after "$KEEP"' in janitor["spec"]["containers"][0]["command"][-1]


def test_the_janitor_watches_the_folder_that_the_nodes_are_given() -> None:
    def janitor(settings: dict[str, str]) -> dict[str, str]:
        return variables_of(pod_of(render({"node": {"settings": settings}}), "DaemonSet", "pool-janitor"))

    moved = janitor({"memory-dir": "/dev/shm/kept"})
    assert moved["FOLDER"] == "/dev/shm/kept"
    assert janitor({"memory_dir": "/dev/shm/kept"}) == moved
    assert moved["LOCK"] != janitor({})["LOCK"] == janitor({"keep-memory": "2h"})["LOCK"]


@pytest.mark.parametrize(("kind", "role"), [("StatefulSet", "meta"), ("DaemonSet", "node")])
def test_a_setting_takes_the_place_of_the_charts_own(kind: str, role: str) -> None:
    settings = {"memory-dir": "/dev/shm/kept", "name": "on", "http": ":80", "threads": 2}
    pod = pod_of(render({role: {"settings": settings}}), kind, f"pool-{role}")
    variables = variables_of(pod)
    assert len(variables) == len(pod["spec"]["containers"][0]["env"])
    for name, value in settings.items():
        assert variables["KVTARN_" + name.upper().replace("-", "_")] == str(value)


def test_a_chart_that_is_only_rendered_has_a_new_job_for_each_change() -> None:
    changes = [{}, {"node": {"memory": "1GB"}}, {"meta": {"stopped": True}}]
    assert len({roll_job(render(values)) for values in changes * 2}) == len(changes)
    assert roll_job(render({}, revision=2)) == "pool-roll-2"


def test_no_template_reads_a_setting_by_one_spelling() -> None:
    for template in (CHART / "templates").iterdir():
        readers = re.findall(r"(\S+) \.Values\.\w+\.settings", template.read_text())
        assert set(readers) <= {'"kvtarn.variables"'}, template.name


@pytest.mark.parametrize(("kind", "role"), [("StatefulSet", "meta"), ("DaemonSet", "node")])
def test_a_pod_has_time_to_stop_after_its_hook(kind: str, role: str) -> None:
    pod = pod_of(render({}), kind, f"pool-{role}")["spec"]
    assert "--wait-if-refused 1h" in pod["containers"][0]["lifecycle"]["preStop"]["exec"]["command"][-1]
    assert pod["terminationGracePeriodSeconds"] >= 3600 + 90


def test_only_a_change_to_the_nodes_restarts_them():
    def digest(values: dict) -> str:
        return pod_of(render(values, revision=len(values) + 1), "DaemonSet", "pool-node")["metadata"][
            "labels"
        ]

    assert digest({}) == digest({"meta": {"servers": 5}, "monitoring": {"enabled": True}})
    assert digest({}) != digest({"image": {"repository": "example.net/kvtarn", "tag": "next"}})


def test_monitoring_is_that_of_deploy_monitoring():
    objects, source = render(EVERYTHING), TREE / "deploy/monitoring"
    assert find(objects, "PrometheusRule", "pool-alerts")["spec"] == yaml.safe_load(
        (source / "alerts.yml").read_text()
    )
    dashboard = find(objects, "ConfigMap", "pool-dashboard")["data"]["kvtarn.json"]
    assert json.loads(dashboard) == json.loads((source / "dashboard.json").read_text())
    for role in ("meta", "node"):
        monitor = find(objects, "PodMonitor", f"pool-{role}")
        assert monitor["metadata"]["labels"]["release"] == "prometheus"
        assert {"targetLabel": "job", "replacement": f"kvtarn-{role}"} in monitor["spec"][
            "podMetricsEndpoints"
        ][0]["relabelings"]


def test_the_example_engine_is_set_up_as_the_guide_says():
    command = pod_of(render(EVERYTHING), "Deployment", "pool-engine")["spec"]["containers"][0]["command"]
    connector = json.loads(command[command.index("--kv-transfer-config") + 1])
    guide = json.loads(re.search(r"```json\n(.*?)```", (TREE / "docs/vllm.md").read_text(), re.DOTALL)[1])
    Settings.parse(connector.pop("kv_connector_extra_config"))
    del guide["kv_connector_extra_config"]
    assert connector == guide


def test_the_example_engine_has_no_way_to_a_nodes_memory_or_ssd():
    def host_paths(spec: dict) -> dict[str, str]:
        """By where the main container mounts them."""
        paths = {each["name"]: each["hostPath"]["path"] for each in spec["volumes"] if "hostPath" in each}
        mounts = spec["containers"][0]["volumeMounts"]
        assert paths.keys() <= {mount["name"] for mount in mounts}
        return {mount["mountPath"]: paths[mount["name"]] for mount in mounts if mount["name"] in paths}

    objects = render(EVERYTHING)
    engine = pod_of(objects, "Deployment", "pool-engine")["spec"]
    links = re.search(r'kOwnFolder = "(.+)"', (TREE / "src/peer/order/ledger_file.cc").read_text())[1]
    assert host_paths(engine) == {links: links}
    node = pod_of(objects, "DaemonSet", "pool-node")
    assert host_paths(node["spec"])[links] == links
    assert not variables_of(node)["KVTARN_MEMORY_DIR"].startswith(links)
    assert not engine.get("hostIPC")
    assert not engine.get("hostPID")
    for container in engine["containers"] + engine["initContainers"]:
        assert container["securityContext"]["capabilities"] == {"drop": ["ALL"]}
        assert container["securityContext"]["allowPrivilegeEscalation"] is False


def test_every_file_names_the_same_version():
    chart = yaml.safe_load((CHART / "Chart.yaml").read_text())
    wheel = tomllib.loads((TREE / "pyproject.toml").read_text())["project"]["version"]
    changelog = re.search(r"^## (\S+)", (TREE / "CHANGELOG.md").read_text(), re.MULTILINE)[1]
    assert {chart["version"], chart["appVersion"], wheel, changelog} == {kvtarn.__version__}
