#include <kvtarn/client.h>

#include <iostream>

int main(int, char** argv) {
  kvtarn::Client client({.address = argv[1], .timeout = std::chrono::seconds(30)});
  const std::vector<std::byte> chunk(1 << 20, std::byte{42});
  std::cout << ToString(client.Put("key", chunk)) << "\n";
  return client.Get("key") == chunk ? 0 : 1;
}
