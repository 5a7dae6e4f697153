"""Runs LMCache's own benchmark, with verification on."""

import json
import subprocess
import tempfile

from harness import PATIENCE_S

GUARD = {"kv_connector": "GuardedLMCacheConnector", "kv_connector_module_path": "kvtarn.engines.lmcache_vllm"}
GUARDED = f"--kv-transfer-config '{json.dumps(GUARD)}'"


def kvtarn_adapter(
    pool, revision: str = "test", timeout: float = PATIENCE_S, engine: str = f"vllm serve model {GUARDED}"
) -> dict:
    settings = {"address": pool.address, "revision": revision, "engine": engine}
    return {
        "type": "native_plugin",
        "module_path": "kvtarn.engines.lmcache",
        "class_name": "KvtarnConnector",
        "adapter_params": settings | {"timeout": timeout, "lookup_timeout": timeout},
    }


def bench(adapter: dict, keys: int, size_kib: int, rounds: int) -> dict[str, dict]:
    """The benchmark's figures for Store, Lookup and Load, each of which must have succeeded for every key."""
    with tempfile.NamedTemporaryFile() as report:
        command = ["lmcache", "bench", "l2", "--l2-adapter", json.dumps(adapter), "--no-skip-verify"]
        command += [f"--num-keys={keys}", f"--data-size-kb={size_kib}", f"--rounds={rounds}"]
        command += ["--lookup-max-hit-rate=1", "--format=json", f"--output={report.name}"]
        ended = subprocess.run(command, capture_output=True, text=True, timeout=600)
        output = ended.stdout + ended.stderr
        assert ended.returncode == 0 and f"All {keys} keys data verified OK" in output, output
        metrics = json.load(report)["metrics"].values()
    operations = {figures["operation"]: figures for figures in metrics if "operation" in figures}
    successes = {name: figures["total_success"] for name, figures in operations.items()}
    assert successes == dict.fromkeys(["Store", "Lookup", "Load"], keys * rounds), successes
    return operations
