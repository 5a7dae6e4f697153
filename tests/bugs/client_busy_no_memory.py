"""A process uses up its memory while its client restores, publishes and looks up. The client's threads abort it.

It does so thirty times, each at another moment, over TLS and with a token file. Every third time the client is
new and has yet to connect, and the time before that it is closed while there is no memory.
Passes if every call ends while the memory is still gone, no buffer changes after that, nothing wrong is read,
and the client works once the memory is back. Needs g++ and build/release/libkvtarn.so.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

from harness import BINARY
from lib import TOKEN, new_pool
from verdict import verdict

SOURCE = r"""
#include <fcntl.h>
#include <kvtarn/client.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <thread>
#include <utility>

using namespace std::chrono_literals;
using Bytes = std::vector<std::byte>;

void Expect(bool condition, const char* what) {
  if (condition) return;
  fprintf(stderr, "FAILED: %s\n", what);
  _exit(1);
}

size_t MappedBytes() {
  static const int file = open("/proc/self/statm", O_RDONLY);
  char text[100] = {};
  Expect(pread(file, text, sizeof text - 1, 0) > 0, "its size is known");
  return strtoull(text, nullptr, 10) * getpagesize();
}

void* hoard = nullptr;  // A list, through the blocks themselves.

void UseUpMemory() {
  for (size_t size = 1 << 20; size >= 16; size = size > 2048 ? size / 2 : size - 16) {
    while (void* block = malloc(size)) hoard = (*static_cast<void**>(block) = hoard, block);
  }
}

int main(int argc, char** argv) {
  const kvtarn::ClientOptions options{
      .address = argv[1], .timeout = 60s, .token_file = argv[2], .tls_dir = argv[3], .threads = 3};
  const bool greedy = argc > 4;
  auto client = std::make_unique<kvtarn::Client>(options);
  const Bytes object(1 << 20, std::byte{7});
  std::vector<Bytes> into(24, Bytes(object.size()));
  std::vector<kvtarn::Buffer> buffers(into.size());
  std::vector<std::string> keys, many(16384, "absent");
  for (size_t i = 0; i < into.size(); ++i) keys.push_back(std::to_string(i)), buffers[i] = {into[i]};
  const std::vector<kvtarn::ConstBuffer> objects(keys.size(), {object});
  client->Publish(keys, objects);

  int cut_short = 0;
  for (int round = 0; round < 30; ++round) {
    if (!client) client = std::make_unique<kvtarn::Client>(options);
    rlimit limit{0, RLIM_INFINITY};
    std::atomic<int> open = 3;
    std::atomic<size_t> restored = 0;
    std::vector<std::string> fresh(4);
    for (size_t i = 0; i < fresh.size(); ++i) fresh[i] = std::to_string(1000 + 4 * round + i);
    client->LookupAsync(std::span(many).first(round % 2 ? 10 : many.size()), [&](auto) { --open; });
    const auto publish = client->PublishAsync(fresh, std::span(objects).first(4), [&](auto) { --open; });
    client->RestoreAsync(keys, buffers, [&](auto result) { restored = result.count, --open; });
    std::this_thread::sleep_for(round * round * 20us);

    // A new client maps its near copies at any moment. No reserve helps a process far past its limit.
    while (MappedBytes() > limit.rlim_cur) {
      limit.rlim_cur = MappedBytes() + (16 << 20);
      setrlimit(RLIMIT_AS, &limit);
    }
    UseUpMemory();
    if (round % 5 == 4) client->Cancel(publish);
    try {
      ++open;
      client->RemoveAsync("absent", [&](bool) { --open; });
    } catch (const std::bad_alloc&) {
      --open;
    }
    if (round % 3 == 2) client.reset();
    for (const auto end = std::chrono::steady_clock::now() + 65s; open > 0;) {
      Expect(std::chrono::steady_clock::now() < end, "every call ends");
      greedy ? UseUpMemory() : std::this_thread::sleep_for(1ms);
    }
    cut_short += restored < keys.size();
    for (size_t i = 0; i < restored; ++i) Expect(into[i] == object, "what is restored is right");
    for (Bytes& buffer : into) std::ranges::fill(buffer, std::byte{});
    while (hoard != nullptr) free(std::exchange(hoard, *static_cast<void**>(hoard)));
    limit.rlim_cur = RLIM_INFINITY;
    setrlimit(RLIMIT_AS, &limit);

    std::this_thread::sleep_for(120ms);
    const Bytes zeros(object.size());
    for (const Bytes& buffer : into) Expect(buffer == zeros, "no buffer is touched after its call");
    if (client) Expect(client->Restore(keys, buffers).count == keys.size(), "the client works again");
  }
  printf("%d restores were cut short\n", cut_short);
}
"""

folder = Path(tempfile.mkdtemp())
libraries = [f"-L{BINARY.parent}", "-lkvtarn", f"-Wl,-rpath,{BINARY.parent}"]
compiler = ["g++", "-std=c++20", "-O1", "-Iinclude", "-xc++", "-", "-o", folder / "program", *libraries]
subprocess.run(compiler, input=SOURCE, text=True, check=True)
(folder / "token").write_text(TOKEN)
pool = new_pool(nodes=4, memory="256MiB", tls=True, token=TOKEN)
pool.wait_healthy()
ended = subprocess.run(
    [folder / "program", pool.address, folder / "token", pool.dir / "tls", *sys.argv[1:]],
    env=os.environ | {"MALLOC_ARENA_MAX": "1"},  # Or each thread has a reserve of its own to use up first.
    capture_output=True,
    text=True,
)
said = " ".join((ended.stderr[-300:] if ended.returncode else ended.stdout).split())
verdict(ended.returncode != 0, f"the process ended with status {ended.returncode}, and said '{said}'")
