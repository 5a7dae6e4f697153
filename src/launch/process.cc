#include "launch/process.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <thread>

#include "base/files.h"
#include "net/clock.h"
#include "net/socket.h"

namespace kvtarn::launch {
namespace {

// A killed process with a hundred gigabytes to give back takes a while to go.
constexpr Duration kKillPatience = 60s;
constexpr Duration kReapPatience = 200ms;

struct Sighting {
  std::string birth;  // Empty if no process has the pid.
  bool ended = true;
};

const std::string& Boot() {
  static const std::string boot = ReadFile("/proc/sys/kernel/random/boot_id").value_or("").substr(0, 8);
  return boot;
}

Sighting Look(int pid) {
  const std::string stat = ReadFile(absl::StrCat("/proc/", pid, "/stat")).value_or("");
  // proc(5) numbers the fields. The second, the name, may hold anything, so count from the third.
  const std::vector<std::string> fields =
      absl::StrSplit(stat.substr(stat.rfind(')') + 1), ' ', absl::SkipEmpty());
  if (fields.size() < 22) return {};
  const auto field = [&](int number) { return fields[number - 3]; };
  // The first thread is a zombie while the others, which keep the sockets open, are still on their way out.
  return {.birth = Boot() + "-" + field(22),
          .ended = field(3) == "X" || (field(3) == "Z" && field(20) == "1")};
}

bool IsListed(const ProcessId& process) {
  return process.pid > 0 && Look(process.pid).birth == process.birth;
}

bool AwaitNone(const std::vector<ProcessId>& processes, bool (*is)(const ProcessId&), Duration patience) {
  for (const Instant deadline = Now() + patience; std::ranges::any_of(processes, is);) {
    if (Now() >= deadline) return false;
    std::this_thread::sleep_for(5ms);
  }
  return true;
}

// Ours, less etcd's settings: it refuses to start if a variable repeats a flag. And less credentials, which
// come from the pool's folder alone.
std::vector<char*> ChildEnvironment() {
  std::vector<char*> entries;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view text = *entry;
    const bool is_setting = text.starts_with("ETCD_") && !text.starts_with("ETCD_UNSUPPORTED_ARCH=");
    const bool is_credential = text.starts_with("KVTARN_TOKEN") || text.starts_with("KVTARN_TLS_DIR=");
    if (!is_setting && !is_credential) entries.push_back(*entry);
  }
  entries.push_back(nullptr);
  return entries;
}

absl::Status CannotStart(const std::string& program) {
  return absl::UnavailableError(absl::StrCat("cannot start ", program, ": ", strerror(errno)));
}

// Runs between fork and exec, so it must not allocate. It closes `last` after all of its parent's other
// files.
[[noreturn]] void Become(char** argv, char** environment, int log, int last, pid_t bound_to) {
  if (bound_to != 0 && (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || getppid() != bound_to)) _exit(127);
  setsid();
  sigset_t none;
  sigemptyset(&none);
  sigprocmask(SIG_SETMASK, &none, nullptr);
  dup2(log, STDOUT_FILENO);
  dup2(log, STDERR_FILENO);
  dup2(open("/dev/null", O_RDONLY), STDIN_FILENO);
  dup2(last, STDERR_FILENO + 1);
  closefrom(STDERR_FILENO + 2);
  close(STDERR_FILENO + 1);
  execve(argv[0], argv, environment);
  perror(argv[0]);
  _exit(127);
}

}  // namespace

absl::StatusOr<ProcessId> Spawn(const std::vector<std::string>& argv, const std::string& log, bool bound) {
  const net::Fd output(open(log.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
  if (output.get() < 0)
    return absl::UnavailableError(absl::StrCat("cannot write ", log, ": ", strerror(errno)));
  // A log names keys and namespaces, and one that is already there may be open to all.
  if (struct stat file; fstat(output.get(), &file) == 0 && S_ISREG(file.st_mode)) fchmod(output.get(), 0600);
  std::vector<char*> arguments;
  for (const std::string& argument : argv) arguments.push_back(const_cast<char*>(argument.c_str()));
  arguments.push_back(nullptr);
  std::vector<char*> environment = ChildEnvironment();

  int ends[2];
  if (pipe2(ends, O_CLOEXEC) != 0) return CannotStart(argv[0]);
  const net::Fd heard(ends[0]);
  net::Fd told(ends[1]);

  const pid_t bound_to = bound ? getpid() : 0;
  const pid_t pid = fork();
  if (pid == 0) Become(arguments.data(), environment.data(), output.get(), told.get(), bound_to);
  if (pid < 0) return CannotStart(argv[0]);
  // Until the pipe ends the child has our listeners, and would keep their ports even after we had exited.
  told = net::Fd();
  char nothing = 0;
  TEMP_FAILURE_RETRY(read(heard.get(), &nothing, 1));
  return ProcessId{.pid = pid, .birth = Look(pid).birth};
}

ProcessId ThisProcess() { return {getpid(), Look(getpid()).birth}; }

uint64_t TicksAtBirth(const ProcessId& process) {
  absl::string_view birth = process.birth;
  uint64_t ticks = 0;
  return absl::ConsumePrefix(&birth, Boot() + "-") && absl::SimpleAtoi(birth, &ticks) ? ticks : 0;
}

bool IsRunning(const ProcessId& process) {
  const Sighting sighting = Look(process.pid);
  if (process.pid <= 0 || sighting.birth != process.birth) return false;
  if (sighting.ended) waitpid(process.pid, nullptr, WNOHANG);  // In case it is our own child.
  return !sighting.ended;
}

void Signal(const ProcessId& process, int signal) {
  // The handle is taken before the check, so the signal cannot reach a successor to the pid.
  const net::Fd handle(static_cast<int>(syscall(SYS_pidfd_open, process.pid, 0)));
  if (!IsRunning(process)) return;
  if (handle.get() >= 0) {
    syscall(SYS_pidfd_send_signal, handle.get(), signal, nullptr, 0);
  } else {
    kill(process.pid, signal);  // Some sandboxes have no such handles.
  }
}

bool Stop(const std::vector<ProcessId>& processes, Duration patience, int signal) {
  if (patience > 0s) {
    for (const ProcessId& process : processes) Signal(process, signal);
    for (const ProcessId& process : processes) Signal(process, SIGCONT);
    AwaitNone(processes, IsRunning, patience);
  }
  for (const ProcessId& process : processes) Signal(process, SIGKILL);
  if (!AwaitNone(processes, IsRunning, kKillPatience)) return false;
  AwaitNone(processes, IsListed, kReapPatience);
  return true;
}

}  // namespace kvtarn::launch
