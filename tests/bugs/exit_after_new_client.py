"""A program that exits just after it has made a client crashes, if it had used OpenSSL before it loaded the library.

OpenSSL then frees its state at exit, whatever the library asks, while the new client is in its first handshake.
Passes if every process exits with 0. With `control`, they exit 50 ms later. With `plain`, there is a token but no TLS.
"""

import collections
import random
import subprocess
import sys
import time
from pathlib import Path

from lib import TOKEN, new_pool
from verdict import verdict

PLUGIN = """
#include <kvtarn/client.h>
extern "C" void Begin(const char* address, const char* token, const char* tls_dir) {
  kvtarn::ClientOptions options;
  options.address = address, options.token = token, options.tls_dir = tls_dir, options.threads = 2;
  static auto* client = new kvtarn::Client(options);
}
"""
HOST = """
#include <dlfcn.h>
#include <openssl/ssl.h>
#include <unistd.h>
int main(int, char** argv) {
  SSL_CTX_free(SSL_CTX_new(TLS_method()));
  ((void (*)(char*, char*, char*))dlsym(dlopen(argv[1], RTLD_NOW), "Begin"))(argv[2], argv[3], argv[4]);
  usleep(atoi(argv[5]));
}
"""
plain = "plain" in sys.argv
pool = new_pool(nodes=2, token=TOKEN, **({} if plain else {"tls": True}))
pool.wait_healthy()
build, plugin, host = Path("build/release").resolve(), pool.dir / "plugin.so", pool.dir / "host"
compiler = ["c++", "-std=c++20", "-Iinclude", f"-I{build}/generated", "-xc++", "-"]
linking = [f"-L{build}", f"-Wl,-rpath,{build}", "-lkvtarn"]
subprocess.run([*compiler, "-shared", "-fPIC", "-o", plugin, *linking], input=PLUGIN, text=True, check=True)
subprocess.run([*compiler, "-o", host, "-lssl"], input=HOST, text=True, check=True)
ends, end = collections.Counter(), time.monotonic() + 8
while time.monotonic() < end:
    wait_us = 50_000 if "control" in sys.argv else int(random.random() ** 2 * 3000)
    command = [host, plugin, pool.address, TOKEN, "" if plain else pool.dir / "tls", str(wait_us)]
    ends[subprocess.run(command, timeout=60).returncode] += 1
verdict(set(ends) != {0}, f"processes by exit status: {dict(ends)}")
