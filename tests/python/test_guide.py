import re
from pathlib import Path


def test_the_code_in_the_guide_runs():
    guide = (Path(__file__).parents[2] / "docs" / "python.md").read_text()
    examples = re.findall(r"```python\n(.*?)```", guide, re.DOTALL)
    assert examples
    exec("\n".join(examples), {})
