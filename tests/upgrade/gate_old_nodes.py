"""Runs the script of tests/bugs that its first argument names, with nodes of the last release."""

import runpy
import subprocess
import sys

from releases import NEW, OLD

BUGS = NEW.tree / "tests/bugs"
popen = subprocess.Popen.__init__


def with_old_nodes(self, words, *rest, **options):
    popen(self, [OLD.program, *words[1:]] if words[1] == "node" else words, *rest, **options)


subprocess.Popen.__init__ = with_old_nodes
sys.path.append(str(BUGS))
runpy.run_path(f"{BUGS}/{sys.argv.pop(1)}.py")
