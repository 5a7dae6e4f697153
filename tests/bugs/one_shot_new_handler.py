"""A one-shot new-handler (free a spare block, then set_new_handler(nullptr)) is now run on the client's threads, and so removes the client's own handler.

Passes if the program is not killed. With `control`, the program sets no handler.
"""

import subprocess
import sys
from pathlib import Path

from lib import new_pool
from verdict import verdict

HOST = r"""
#include <kvtarn/client.h>
#include <sys/resource.h>
#include <unistd.h>
#include <cstdio>
#include <mutex>
void* cache[1 << 20];
int held;
std::mutex mutex;
void Evict() { write(1, gettid() == getpid() ? "M" : "C", 1); std::set_new_handler(nullptr); }
int main(int count, char** argv) {
  if (count == 2) std::set_new_handler(Evict);
  kvtarn::Client client({.address = argv[1], .name_space = "n", .threads = 2});
  std::vector<std::string> keys;
  for (int i = 0; i < 16000; ++i) keys.push_back("k" + std::to_string(i));
  client.Lookup(std::span(keys).first(1));
  rlim_t pages;
  fscanf(fopen("/proc/self/statm", "r"), "%lu", &pages);
  const rlimit limit{pages * 4096 + (512 << 20), RLIM_INFINITY};
  setrlimit(RLIMIT_AS, &limit);
  int failed = 0;
  for (int round = 0; round < 4; ++round) {
    while (void* entry = malloc(60000)) {
      const std::lock_guard lock(mutex);
      cache[held++] = entry;
    }
    alarm(30);  // The call's timeout is 5 s.
    bool whole = false;
    if (round == 0) for (int i = 0; i < 30; ++i) free(cache[--held]);
    try { whole = client.Lookup(keys).count == keys.size(); } catch (const std::bad_alloc&) {}
    failed += !whole;
    write(1, whole ? "." : "x", 1);
  }
  _exit(0);
}
"""
pool = new_pool(nodes=2, memory="256MiB")
pool.wait_healthy()
pool.client(namespace="n").publish([f"k{i}" for i in range(16000)], [b"x"] * 16000)
build, host = Path("build/release").resolve(), pool.dir / "host"
command = ["c++", "-std=c++20", "-w", "-Iinclude", f"-I{build}/generated", "-xc++", "-", "-o", host]
subprocess.run([*command, f"-L{build}", f"-Wl,-rpath,{build}", "-lkvtarn"], input=HOST, text=True, check=True)
env = {} if "arenas" in sys.argv else {"MALLOC_ARENA_MAX": "1"}
ended = subprocess.run(
    [host, pool.address, *(["after"] if "control" in sys.argv else [])],
    env=env,
    capture_output=True,
    text=True,
)
verdict(
    ended.returncode != 0,
    f"status {ended.returncode} (-14: a call hung); x is a failed lookup: {ended.stdout} {ended.stderr[-200:]}",
)
