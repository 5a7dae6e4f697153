#include "bench/pool.h"

#include <absl/strings/str_cat.h>
#include <fcntl.h>
#include <unistd.h>

#include <filesystem>
#include <thread>

#include "base/status.h"
#include "base/token.h"
#include "launch/local_pool.h"

namespace kvtarn::bench {
namespace {

// Leaves a process behind that removes the folder once the result is closed, which outlasts even SIGKILL.
net::Fd SweepLater(const std::string& dir) {
  int ends[2];
  if (pipe2(ends, O_CLOEXEC) != 0) return net::Fd();
  if (fork() == 0) {
    setsid();
    dup2(ends[0], STDIN_FILENO);
    close_range(STDOUT_FILENO, ~0u, 0);
    for (char nothing; read(STDIN_FILENO, &nothing, 1) > 0;) {
    }
    std::this_thread::sleep_for(200ms);  // For the servers to die.
    std::error_code ignored;
    std::filesystem::remove_all(dir, ignored);
    _exit(0);
  }
  close(ends[0]);
  return net::Fd(ends[1]);
}

std::string RoleName(launch::Role role) {
  return role == launch::Role::kEtcd ? "etcd" : role == launch::Role::kMeta ? "meta" : "node";
}

}  // namespace

absl::StatusOr<std::unique_ptr<Pool>> Pool::Join(const std::string& address, const net::Identity& identity,
                                                 const std::string& dir) {
  std::unique_ptr<Pool> pool(new Pool);
  pool->address_ = address;
  pool->identity_ = identity;
  pool->dir_ = dir;
  KVTARN_TRY(pool->Inspect());
  return pool;
}

absl::StatusOr<std::unique_ptr<Pool>> Pool::Start(const launch::PoolSpec& spec) {
  std::unique_ptr<Pool> pool(new Pool);
  pool->dir_ = std::filesystem::temp_directory_path() / "kvtarn-bench-XXXXXX";
  if (mkdtemp(pool->dir_.data()) == nullptr) {
    return absl::FailedPreconditionError(absl::StrCat("cannot make ", pool->dir_, "; set TMPDIR"));
  }
  pool->sweeper_ = SweepLater(pool->dir_);
  const auto file = launch::Up(pool->dir_, spec, {.bound = true});
  KVTARN_TRY(file.status());
  pool->address_ = file->address();
  pool->identity_ = file->identity();
  if (spec.nodes == 0) return pool;
  KVTARN_TRY(pool->Inspect());
  return pool;
}

Pool::~Pool() {
  if (sweeper_.get() >= 0) launch::Down(dir_).IgnoreError();
}

absl::Status Pool::Inspect() {
  const auto survey = launch::TakeSurvey(address_, identity_, 5s);
  KVTARN_TRY(survey.status());
  capacity_bytes_ =
      Total(*survey, &wire::NodeStats::memory_bytes) + Total(*survey, &wire::NodeStats::ssd_bytes);
  if (capacity_bytes_ == 0) {
    return absl::UnavailableError(absl::StrCat("no storage node of ", address_, " is up; see kvtarn status"));
  }
  if (dir_.empty()) return absl::OkStatus();
  const auto file = launch::LoadPoolFile(dir_);
  KVTARN_TRY(file.status());
  for (const launch::Process& process : file->processes) {
    if (launch::IsRunning(process.id))
      servers_.push_back({process.name, RoleName(process.role), process.id.pid});
  }
  return absl::OkStatus();
}

void Pool::NarrowClientToken() {
  const Scope scope{Scope::Level::kWrite, {"*"}};
  narrow_token_ = Credential::Derive(identity_.Tokens().front(), scope.ToText()).ToToken();
}

ClientOptions Pool::client_options() const {
  return {.address = address_,
          .name_space = "bench",
          .token = narrow_token_.empty() ? identity_.token : narrow_token_,
          .tls_dir = identity_.tls_dir};
}

launch::Survey Pool::Survey() const {
  return launch::TakeSurvey(address_, identity_, 500ms).value_or(launch::Survey());
}

uint64_t Total(const launch::Survey& survey, uint64_t (wire::NodeStats::*counter)() const) {
  uint64_t total = 0;
  for (const wire::NodeStatus& node : survey.nodes) total += node.up() ? (node.stats().*counter)() : 0;
  return total;
}

uint64_t CounterOf(const launch::Survey::Meta& server, const std::string& name) {
  const auto& counters = server.status.counters();
  return counters.contains(name) ? counters.at(name) : 0;
}

}  // namespace kvtarn::bench
