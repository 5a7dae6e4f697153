"""Two ways for a whole pool to be away for the length of a `with` block."""

import contextlib

from harness.pool import Pool


def all_paused(pool: Pool):
    return pool.paused(*pool.names("meta"), *pool.names("node"))


@contextlib.contextmanager
def all_stopped(pool: Pool):
    """It comes back on the same addresses, with its memory empty."""
    pool.down()
    try:
        yield
    finally:
        pool.up()
