"""A client's threads no longer call the program's own new-handler, which could have made room.

The program keeps a cache as large as its limit allows, and its handler evicts from that. It sets the handler
before it makes a client, as docs/client.md asks. Passes if every lookup is whole.
With `control` it sets the handler afterwards, which gives the behaviour from before the reserve.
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
void Evict() {
  const std::lock_guard lock(mutex);
  if (held == 0) throw std::bad_alloc();
  for (int i = 0; i < 16 && held > 0; ++i) free(cache[--held]);
}
int main(int count, char** argv) {
  if (count == 2) std::set_new_handler(Evict);
  kvtarn::Client client({.address = argv[1], .name_space = "n", .threads = 2});
  if (count > 2) std::set_new_handler(Evict);
  std::vector<std::string> keys;
  for (int i = 0; i < 16000; ++i) keys.push_back("k" + std::to_string(i));
  client.Lookup(std::span(keys).first(1));
  rlim_t pages;
  fscanf(fopen("/proc/self/statm", "r"), "%lu", &pages);
  const rlimit limit{pages * 4096 + (512 << 20), RLIM_INFINITY};
  setrlimit(RLIMIT_AS, &limit);
  int failed = 0;
  for (int round = 0; round < 100; ++round) {
    while (void* entry = malloc(60000)) {
      const std::lock_guard lock(mutex);
      cache[held++] = entry;
    }
    alarm(30);  // The call's timeout is 5 s.
    const bool whole = client.Lookup(keys).count == keys.size();
    failed += !whole;
    write(1, whole ? "." : "x", 1);
  }
  _exit(failed > 0);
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
    f"status {ended.returncode} (-14: a call hung); x is a failed lookup: {ended.stdout}",
)
