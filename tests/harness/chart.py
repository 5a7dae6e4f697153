"""Rendering the Helm chart. The suite's script must have called need_chart_tools (tools/common.sh)."""

import importlib
import sys

from harness.program import TREE

sys.path += map(str, TREE.glob(".venv-chart/lib/*/site-packages"))
helm, kubernetes_validate, yaml = map(importlib.import_module, ("helm_python", "kubernetes_validate", "yaml"))

CHART = TREE / "deploy/helm/kvtarn"


def render(values: dict, namespace: str = "cache", revision: int = 1) -> list[dict]:
    """The objects of a release named "pool"."""
    with helm.Chart.load(CHART) as chart:
        values = {"image": {"repository": "example.net/kvtarn"}} | values
        chart.validate_schema(values)
        files = chart.render(values, name="pool", namespace=namespace, revision=revision)
    manifests = [text for name, text in files.items() if name.endswith(".yaml")]
    return [each for text in manifests for each in yaml.safe_load_all(text) if each]


def roll_job(objects: list[dict]) -> str:
    jobs = (each["metadata"]["name"] for each in objects if each["kind"] == "Job")
    return next(name for name in jobs if name.startswith("pool-roll-"))


def find(objects: list[dict], kind: str, name: str) -> dict:
    return next(each for each in objects if (each["kind"], each["metadata"]["name"]) == (kind, name))
