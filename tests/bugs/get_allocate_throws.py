"""GetAsync aborts the process if its `allocate` throws something that is not a std::exception.

Passes if the call stops with kSize, as client.h says. Needs g++ and build/release/libkvtarn.so.
"""

import subprocess
import tempfile
from pathlib import Path

from harness import BINARY
from lib import new_pool
from verdict import verdict

SOURCE = """
#include <kvtarn/client.h>

#include <future>

int main(int, char** argv) {
  kvtarn::Client client({.address = argv[1], .timeout = std::chrono::seconds(60)});
  const std::byte bytes[4]{};
  client.Put("key", bytes);
  std::promise<kvtarn::StopReason> end;
  client.GetAsync("key", [](size_t) -> std::span<std::byte> { throw 0; },
                  [&](kvtarn::ReadResult result) { end.set_value(result.stopped_by); });
  return end.get_future().get() != kvtarn::StopReason::kSize;
}
"""

program = Path(tempfile.mkdtemp()) / "program"
libraries = [f"-L{BINARY.parent}", "-lkvtarn", f"-Wl,-rpath,{BINARY.parent}"]
subprocess.run(
    ["g++", "-std=c++20", "-Iinclude", "-xc++", "-", "-o", program, *libraries],
    input=SOURCE,
    text=True,
    check=True,
)
status = subprocess.run([program, new_pool(nodes=2).address]).returncode
verdict(status != 0, f"the program ended with status {status}")
