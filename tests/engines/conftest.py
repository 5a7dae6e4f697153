import pytest


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    """Starting an engine takes half a minute, so the tests that share one run in the same process."""
    for item in items:
        shared = [
            name
            for name in ("fleet", "servers", "engine", "running_engine", "trio")
            if name in item.fixturenames
        ]
        if shared:
            case = item.callspec.params.get("fleet", "") if hasattr(item, "callspec") else ""
            item.add_marker(pytest.mark.xdist_group(shared[0] + case))
