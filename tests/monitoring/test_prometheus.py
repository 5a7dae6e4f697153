"""deploy/monitoring and docs/monitoring.md, against promtool and a Prometheus that scrapes a real pool."""

import json
import re
import shutil
import subprocess
from pathlib import Path
from urllib.parse import urlencode

import pytest
from harness import MIB, fetch, free_address, save, wait_until
from harness.program import TREE

DEPLOYED = TREE / "deploy/monitoring"
ALERTS = (DEPLOYED / "alerts.yml").read_text()
ALERT_TESTS = Path(__file__).with_name("alerts_test.yml")
SELECTOR = re.compile(r"\b(?:(?:kvtarn|process)_\w+(?:\{[^}]*\})?|up\{[^}]*\})")


def promtool(*args: object, **options) -> None:
    result = subprocess.run(["promtool", *args], capture_output=True, text=True, **options)
    assert result.returncode == 0, result.stdout + result.stderr


def test_every_alert_fires_when_it_should_and_not_otherwise():
    promtool("check", "rules", "--lint-fatal", DEPLOYED / "alerts.yml")
    promtool("test", "rules", ALERT_TESTS)
    assert set(re.findall(r"alert: (\w+)", ALERTS)) == set(
        re.findall(r'alertname="(\w+)"', ALERT_TESTS.read_text())
    )


def test_the_metrics_are_clean_and_are_those_in_the_guide(make_pool):
    pool = make_pool(meta=1, nodes=2)
    save(pool.client(), "key", 3, MIB)
    served = set()
    for name in ("meta-a", "store-a"):
        text = fetch(pool[name].http, "/metrics")[1]
        promtool("check", "metrics", input=text)
        served.update(re.findall(r"# TYPE (kvtarn_(?:meta|node)_\w+)", text))

    listed = set()
    for prefix, table in re.findall(
        r"### `(kvtarn_\w+_)…`(.*?)(?=\n#|\Z)", (TREE / "docs/monitoring.md").read_text(), re.S
    ):
        for cell in re.findall(r"^\|([^|]*)\|", table, re.M):
            listed.update(prefix + name for name in re.findall(r"`(\w+)", cell))
    assert listed == served


@pytest.fixture
def query(make_pool, tmp_path):
    """Runs a query in a Prometheus that has the deployed settings, and scrapes a pool with a token."""
    pool = make_pool(nodes=2, ssd="64MiB", token="secret")
    settings = (DEPLOYED / "prometheus.yml").read_text().replace("/etc/prometheus", str(tmp_path))
    (tmp_path / "prometheus.yml").write_text(settings.replace("15s", "1s"))
    shutil.copy(DEPLOYED / "alerts.yml", tmp_path)
    (tmp_path / "kvtarn-token").write_text(pool.run("token", "--monitor").stdout)
    for role in ("meta", "node"):
        (tmp_path / f"kvtarn-{role}.json").write_text(
            json.dumps([{"targets": [s.http for s in pool.servers(role)]}])
        )

    def ask(expression: str) -> list:
        status, body = fetch(address, "/api/v1/query?" + urlencode({"query": expression}))
        assert status == 200, f"{expression}: {body}"
        return json.loads(body)["data"]["result"]

    address = free_address()
    with subprocess.Popen(
        [
            "prometheus",
            "--config.file=prometheus.yml",
            "--storage.tsdb.path=data",
            f"--web.listen-address={address}",
        ],
        cwd=tmp_path,
    ) as prometheus:
        try:
            wait_until(lambda: fetch(address, "/-/ready")[0] == 200, "Prometheus")
            wait_until(lambda: len(ask("sum_over_time(up[5m]) >= 2")) == 5, "two scrapes of every server")
            yield ask
        finally:
            prometheus.kill()


def test_every_series_that_is_named_exists_and_every_panel_has_data(query):
    selectors = set(SELECTOR.findall(ALERTS))
    assert len(selectors) > 15
    panels = json.loads((DEPLOYED / "dashboard.json").read_text())["panels"]
    expressions = [target["expr"] for panel in panels for target in panel.get("targets", [])]
    assert len(expressions) > 25
    for expression in [*selectors, *expressions]:
        assert query(expression.replace("$pool", ".*").replace("$__rate_interval", "5m")), expression
