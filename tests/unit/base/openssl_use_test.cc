#include "base/openssl_use.h"

#include <gtest/gtest.h>
#include <sys/wait.h>

#include <atomic>
#include <latch>
#include <thread>

#include "base/time.h"
#include "base/token.h"

namespace kvtarn {
namespace {

TEST(OpenSslUse, AForkWaitsForIt) {
  std::atomic<bool> in_use = true;
  std::latch begun(1);
  const std::jthread user([&] {
    const OpenSslUse use;
    begun.count_down();
    std::this_thread::sleep_for(200ms);
    RandomSecret();  // A use within a use, while the fork waits.
    in_use = false;
  });
  begun.wait();
  const pid_t child = fork();
  if (child == 0) _exit(in_use || RandomSecret().empty() ? 1 : 0);
  int status = -1;
  waitpid(child, &status, 0);
  EXPECT_EQ(status, 0);
}

}  // namespace
}  // namespace kvtarn
