"""A client whose last reference is dropped by one of its own callbacks aborts the process.

Its destructor joins the thread that it runs on. A program's only reference is in the `done` of a short
lookup, while a restore with an hour's timeout is in flight too. Passes if that one's `done` is called and
the client's threads end, with and without shared buffers. In `control` the program drops the client itself.
Needs g++.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

from harness import BINARY
from lib import new_pool
from verdict import verdict

SOURCE = """
#include <kvtarn/client.h>

#include <filesystem>
#include <future>

using namespace std::chrono_literals;

int main(int count, char** argv) {
  std::byte bytes[4];
  const std::string keys[] = {"key"};
  const kvtarn::Buffer buffers[] = {{bytes}};
  std::promise<void> dropped, ended;
  auto client = std::make_shared<kvtarn::Client>(
      kvtarn::ClientOptions{.address = argv[1], .share_with = argv[2], .shared_bytes = 1 << 20});
  client->RestoreAsync(keys, buffers, [&](auto) { ended.set_value(); }, {.timeout = 1h});
  if (count == 3)
    client->LookupAsync(keys, [&, client](auto) { dropped.get_future().get(); }, {.timeout = 50ms});
  client.reset();
  dropped.set_value();
  ended.get_future().get();
  while (std::distance(std::filesystem::directory_iterator("/proc/self/task"), {}) > 1)
    std::this_thread::sleep_for(10ms);
}
"""

program = Path(tempfile.mkdtemp()) / "program"
libraries = [f"-L{BINARY.parent}", "-lkvtarn", f"-Wl,-rpath,{BINARY.parent}"]
compiler = ["g++", "-std=c++20", "-Iinclude", "-xc++", "-", "-o", str(program), *libraries]
subprocess.run(compiler, input=SOURCE, text=True, check=True)
pool = new_pool(nodes=2)
with pool.paused(*pool.names("meta")):
    commands = [[str(program), pool.address, group, *sys.argv[1:]] for group in ("", "server")]
    statuses = [subprocess.run(command, cwd=program.parent, timeout=120).returncode for command in commands]
verdict(any(statuses), f"the programs ended with statuses {statuses}")
