#include "launch/launcher.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>
#include <fcntl.h>
#include <sys/file.h>

#include <cstring>
#include <deque>
#include <filesystem>
#include <fstream>
#include <thread>

#include "base/units.h"
#include "net/clock.h"

namespace kvtarn::launch {
namespace {

constexpr Duration kPollInterval = 25ms;
constexpr Duration kLockPatience = 5min;
constexpr size_t kQuotedLogLines = 3;

absl::Status Poll(const std::string& what, Duration patience, const LaunchOptions& options,
                  const std::function<bool()>& done) {
  for (const Instant deadline = Now() + patience; !done(); std::this_thread::sleep_for(kPollInterval)) {
    if (options.interrupted && options.interrupted()) return absl::CancelledError("interrupted");
    if (Now() >= deadline) {
      return absl::DeadlineExceededError(
          absl::StrCat("waited ", FormatDuration(patience), " in vain for ", what));
    }
  }
  return absl::OkStatus();
}

absl::Status Exited(const Process& process) {
  std::deque<std::string> tail;
  std::ifstream log(process.log());
  for (std::string line; std::getline(log, line);) {
    tail.push_back(line);
    if (tail.size() > kQuotedLogLines) tail.pop_front();
  }
  return absl::AbortedError(absl::StrCat(process.name, " exited. The end of ", process.log(), ":\n  ",
                                         absl::StrJoin(tail, "\n  ")));
}

}  // namespace

absl::StatusOr<net::Fd> LockFolder(const std::string& dir, const LaunchOptions& options) {
  net::Fd lock(open(dir.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (lock.get() < 0) {
    return absl::InvalidArgumentError(
        absl::StrCat("cannot open the folder ", dir, ": ", std::strerror(errno)));
  }
  const absl::Status status = Poll("another kvtarn command to finish with " + dir, kLockPatience, options,
                                   [&] { return flock(lock.get(), LOCK_EX | LOCK_NB) == 0; });
  if (!status.ok()) return status;
  return lock;
}

absl::StatusOr<Launcher> Launcher::Open(const std::string& dir, const LaunchOptions& options) {
  absl::StatusOr<net::Fd> lock = LockFolder(dir, options);
  absl::StatusOr<PoolFile> pool = LoadPoolFile(dir);
  if (!pool.ok()) return pool.status();
  if (!lock.ok()) return lock.status();
  return Launcher(*std::move(lock), *std::move(pool), options);
}

std::vector<Process*> Launcher::All(Role role) {
  std::vector<Process*> found;
  for (Process& process : pool_.processes) {
    if (process.role == role) found.push_back(&process);
  }
  return found;
}

void Launcher::Say(const std::string& news) const {
  if (options_.say) options_.say(news);
}

absl::Status Launcher::Start(Process& process, const std::vector<std::string>& argv) {
  for (const std::string& address : {process.listen, process.http, process.peer}) {
    if (address.empty() || net::Listen(address).ok()) continue;
    return absl::UnavailableError(absl::StrCat(process.name, " needs the port ", address,
                                               ", which is already in use; `ss -ltnp` shows what to stop"));
  }
  std::error_code ignored;  // Opening the log reports it.
  std::filesystem::create_directories(process.dir, ignored);
  const absl::StatusOr<ProcessId> id = Spawn(argv, process.log(), options_.bound);
  if (!id.ok()) return id.status();
  process.id = *id;
  started_.insert(process.name);
  return SavePoolFile(pool_);
}

absl::Status Launcher::Stop(const std::vector<Process*>& processes, Duration patience, int signal) {
  std::vector<ProcessId> ids;
  for (const Process* process : processes) {
    ids.push_back(process->id);
    started_.erase(process->name);
  }
  if (launch::Stop(ids, patience, signal)) return absl::OkStatus();
  return absl::UnavailableError(absl::StrCat("a process in ", pool_.dir, "/pool.json survives SIGKILL"));
}

void Launcher::Undo() {
  std::vector<Process*> keepers, others;
  for (Process& process : pool_.processes) {
    // Such a node may have moved its kept memory out of the image, and must move it back.
    const bool keeps = process.role == Role::kNode && pool_.was_ever_ready;
    if (started_.contains(process.name)) (keeps ? keepers : others).push_back(&process);
  }
  Stop(keepers, kRestartPatience).IgnoreError();
  Stop(others, 0s).IgnoreError();
}

absl::Status Launcher::Await(const std::string& what, Duration patience, const std::function<bool()>& done) {
  absl::Status exits;
  const absl::Status status = Poll(what, patience, options_, [&] {
    for (const Process& process : pool_.processes) {
      if (started_.contains(process.name) && !IsRunning(process.id)) exits.Update(Exited(process));
    }
    return !exits.ok() || done();
  });
  return exits.ok() ? status : exits;
}

}  // namespace kvtarn::launch
