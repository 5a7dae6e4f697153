"""A C++ program that keeps its client in a global, and returns from main with a publish under way, crashes on
its way out.

It needs a pool with a token. OpenSSL cleans itself up at exit before the global is destroyed, and the
client's threads are still making handshakes with it. The control destroys the client before main returns.
Needs g++ and build/release/libkvtarn.so.
Passes if every run exits with 0.
"""

import collections
import resource
import subprocess
import tempfile
from pathlib import Path

from harness import BINARY
from lib import TOKEN, new_pool
from verdict import verdict

SOURCE = """
#include <kvtarn/client.h>
#include <unistd.h>

#include <array>

std::vector<std::byte> chunk(4 << 20);
std::unique_ptr<kvtarn::Client> client;

int main(int argc, char** argv) {
  client = std::make_unique<kvtarn::Client>(kvtarn::ClientOptions{.address = argv[1], .token = argv[2]});
  client->Put("first", chunk);
  for (int i = 0; i < 8; ++i) {
    const std::array keys{std::to_string(getpid()) + "-" + std::to_string(i)};
    client->PublishAsync(keys, std::array{kvtarn::ConstBuffer{chunk}}, [](auto) {});
  }
  usleep(getpid() * 977 % 5000);
  if (argc > 3) client.reset();
}
"""

resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
program = Path(tempfile.mkdtemp()) / "program"
libraries = [f"-L{BINARY.parent}", "-lkvtarn", f"-Wl,-rpath,{BINARY.parent}"]
subprocess.run(
    ["g++", "-std=c++20", "-Iinclude", "-xc++", "-", "-o", program, *libraries],
    input=SOURCE,
    text=True,
    check=True,
)
pool = new_pool(nodes=6, token=TOKEN)


def endings(*control):
    counts = collections.Counter()
    while counts.total() < 40 and counts["hang"] < 2:
        try:
            counts[
                subprocess.run(
                    [program, pool.address, TOKEN, *control], capture_output=True, timeout=20
                ).returncode
            ] += 1
        except subprocess.TimeoutExpired:
            counts["hang"] += 1
    return dict(counts)


assert endings("control") == {0: 40}
ends = endings()
verdict(set(ends) != {0}, f"the runs by exit status: {ends}")
