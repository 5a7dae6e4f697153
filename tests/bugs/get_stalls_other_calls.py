"""The C++ client's Get fills its vector with zeros on the client's one thread, while other calls wait.

Passes if that thread touches under a tenth of the pages of a Get of 64 MiB.
"""

import subprocess

from harness import BINARY
from lib import new_pool
from verdict import verdict

PROGRAM = """
#include <kvtarn/client.h>
#include <sys/prctl.h>
#include <sys/resource.h>

#include <future>
#include <iostream>

// A callback runs on the client's thread.
long PagesTouched(kvtarn::Client& client) {
  const auto pages = std::make_shared<std::promise<long>>();
  client.LookupAsync(std::vector<std::string>{"key"}, [pages](const kvtarn::ReadResult&) {
    rusage usage{};
    getrusage(RUSAGE_THREAD, &usage);
    pages->set_value(usage.ru_minflt);
  });
  return pages->get_future().get();
}

int main(int, char** argv) {
  prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0);
  kvtarn::Client client({.address = argv[1], .timeout = std::chrono::seconds(30)});
  const std::vector chunk(64 << 20, std::byte{7});
  client.Put("key", chunk);
  const long before = PagesTouched(client);
  if (client.Get("key") != chunk) return 1;
  std::cout << PagesTouched(client) - before;
}
"""

pool = new_pool(nodes=6, memory="128MiB")
program, libraries = pool.dir / "program", [f"-L{BINARY.parent}", f"-Wl,-rpath,{BINARY.parent}", "-lkvtarn"]
command = ["g++", "-std=c++20", "-Iinclude", "-xc++", "-", "-o", program, *libraries]
subprocess.run(command, input=PROGRAM, text=True, check=True)
pages = int(subprocess.check_output([program, pool.address]))
verdict(pages > 16_384 // 10, f"the client's thread touched {pages} pages, and the chunk has 16,384 of 4 KiB")
