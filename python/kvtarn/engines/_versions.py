"""The releases that the tests have run. Engines change their interfaces under any number, and say nothing."""

import os

TESTED = {
    "Dynamo": ("1.6.1",),
    "LMCache": ("0.5.7.post1",),
    "SGLang": ("1.0.1", "1.0.2"),
    "vLLM": ("0.32.0", "0.36.0"),
}


def is_accepted(engine: str, version: str) -> bool:
    """What follows a plus sign, as in 0.36.0+cu129, names a build of the same release."""
    # KVTARN_TRUST_VERSION lets an untested release of an engine run without waiting for a new kvtarn; there
    # is no gain to measure. Unset, since a changed interface could give wrong answers. Set it to run `./dev
    # test engines` with that release, and for the engine once that passes. See
    # journal/bugs/files-named-by-path.md.
    return version.partition("+")[0] in TESTED[engine] or os.environ.get("KVTARN_TRUST_VERSION") == version


def check_version(engine: str, version: str) -> None:
    if not is_accepted(engine, version):
        tested = TESTED[engine]
        raise ValueError(
            f"kvtarn was tested with {engine} {' and '.join(tested)}, and this is {version}. Install "
            f"{engine} {tested[-1]}, or a kvtarn that knows this version. Or, once `./dev test engines` "
            f"passes with it, set KVTARN_TRUST_VERSION={version}: see docs/engines.md"
        )
