"""The kvtarn command, which the package carries with it."""

import os
import signal
import sys

from kvtarn._pool import BINARY


def main() -> None:
    # Python ignores these signals, and the binary would inherit that.
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)
    signal.signal(signal.SIGXFSZ, signal.SIG_DFL)
    os.execv(BINARY, [str(BINARY), *sys.argv[1:]])


if __name__ == "__main__":
    main()
