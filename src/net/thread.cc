#include "net/thread.h"

#include <google/protobuf/arena.h>
#include <sched.h>
#include <spdlog/details/os.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <system_error>
#include <thread>

#include "base/openssl_use.h"
#include "base/signals_blocked.h"

namespace kvtarn::net {
namespace {

// The kernel's sched_attr, for which this C library has no wrapper.
struct SchedulingAttributes {
  uint32_t size;
  uint32_t policy;
  uint64_t flags;
  int32_t nice;
  uint32_t priority;
  uint64_t slice_ns;
  uint64_t deadline_ns;
  uint64_t period_ns;
};

}  // namespace

int UsableCores() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : 1;
}

OwnThread::OwnThread() {
  PrepareThreadLocals(OnNoMemory::kDrawOrWait);
  // These two libraries have some as well.
  spdlog::details::os::thread_id();
  const google::protobuf::Arena arena;
}

bool StartDetached(std::function<void()> work) {
  const SignalsBlocked blocked;
  // A fork must wait for this too. The C library frees the variables of the thread whose stack it reuses, and
  // a child that was forked half way would free them again.
  const OpenSslUse no_fork;
  try {
    std::thread([work = std::move(work)] {
      const OwnThread own;
      work();
    }).detach();
    return true;
  } catch (const std::system_error&) {
    return false;
  }
}

void PreferShortWaits() {
  SchedulingAttributes attributes{};
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof attributes, 0) != 0 ||
      attributes.policy != SCHED_OTHER)
    return;
  attributes.slice_ns = 300'000;
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace kvtarn::net
