"""Chooses the tests of `./dev test quick`, which a change should pass before it is merged."""

from fnmatch import fnmatchcase

from suites import Test
from weights import read_weights

# By name, the most seconds that a test may have taken when last weighed. One that has no weight is new,
# and so is run.
LONGEST_S = {"bugs.*": 8, "cluster.*": 45, "formats.*": 45, "faults.checker": 45}
ALWAYS = ("build.check", "lint.quick", "unit")
SHORT_FORMS = [
    Test("sim.quick", ["tests/sim/run", "--quick"], ("check",), background=True),
    Test("faults.quick", ["tests/faults/run", "--seconds=40", "--pool", "ssd"]),
]


def quick_tests(tests: list[Test]) -> list[Test]:
    weights = read_weights()

    def is_short(test: Test) -> bool:
        wall_s = weights[test.name].wall_s if test.name in weights else 0
        return any(fnmatchcase(test.name, pattern) and wall_s <= most for pattern, most in LONGEST_S.items())

    return [test for test in tests if test.name in ALWAYS or is_short(test)] + SHORT_FORMS
