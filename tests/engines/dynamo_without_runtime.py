"""Lets Dynamo's scheduler run without Dynamo's runtime, which has 200 MB and gives it only its logging."""

import sys
import types

import async_on_cpu


def install() -> None:
    async_on_cpu.install()
    logging = sys.modules["dynamo.runtime.logging"] = types.ModuleType("dynamo.runtime.logging")
    vars(logging)["configure_dynamo_logging"] = lambda: None
