"""python -m kvtarn.serve"""

import argparse
import asyncio
import contextlib
import resource

from kvtarn import serve


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m kvtarn.serve", description=serve.__doc__)
    parser.add_argument("--address", required=True, help="HOST:PORT of metadata servers, with commas between")
    parser.add_argument("--listen", default="127.0.0.1:7300", metavar="HOST:PORT", help="default %(default)s")
    parser.add_argument("--local-node", help="the storage node on this machine, if it has several")
    parser.add_argument("--timeout", type=float, default=0.5, help="seconds for a probe; default %(default)s")
    parser.add_argument("--prefetch-timeout", type=float, default=30, help="seconds; default %(default)s")
    flags = parser.parse_args()
    if not 0 < flags.timeout <= 60:
        parser.error("--timeout must be over 0 and at most 60 seconds")
    if not flags.listen.rpartition(":")[0] or not flags.listen.rpartition(":")[2].isdecimal():
        parser.error("--listen must be HOST:PORT")
    try:
        from kvtarn.serve._http import Server
    except ModuleNotFoundError as error:
        parser.error(f"{error}. Run: pip install 'kvtarn[serve]'")
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    with asyncio.Runner() as runner, contextlib.suppress(KeyboardInterrupt):
        try:
            listener = runner.run(Server(flags).listen())
        except (ValueError, OverflowError, OSError) as error:
            parser.error(str(error))
        port = listener.sockets[0].getsockname()[1]
        print(f"Listening on {flags.listen.rpartition(':')[0]}:{port}", flush=True)
        runner.run(asyncio.Event().wait())


if __name__ == "__main__":
    main()
