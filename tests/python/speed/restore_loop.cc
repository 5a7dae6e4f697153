// Restores the keys "0", "1", ... again and again with the C++ client, and prints the seconds that each took.
// compare.py runs the same loop in Python.
#include <cstdio>
#include <cstdlib>

#include "kvtarn/client.h"

int main(int argc, char** argv) {
  if (argc != 7)
    return std::fputs("Usage: restore_loop ADDRESS NAMESPACE KEYS PIECES PIECE_BYTES ROUNDS\n", stderr), 2;
  const size_t key_count = std::atol(argv[3]), pieces = std::atol(argv[4]), piece_bytes = std::atol(argv[5]);
  kvtarn::Client client({.address = argv[1], .name_space = argv[2]});

  std::vector<std::byte> memory(key_count * pieces * piece_bytes);
  std::vector<std::string> keys;
  std::vector<kvtarn::Buffer> buffers(key_count);
  for (size_t key = 0; key < key_count; ++key) {
    keys.push_back(std::to_string(key));
    for (size_t piece = key * pieces; piece < (key + 1) * pieces; ++piece) {
      buffers[key].push_back(std::span(memory).subspan(piece * piece_bytes, piece_bytes));
    }
  }

  std::vector<std::chrono::duration<double>> times(std::atol(argv[6]));
  for (auto& time : times) {
    const auto began = std::chrono::steady_clock::now();
    if (client.Restore(keys, buffers).count != key_count) return std::fputs("A restore missed\n", stderr), 1;
    time = std::chrono::steady_clock::now() - began;
  }
  for (const auto time : times) std::printf("%.9f\n", time.count());
}
