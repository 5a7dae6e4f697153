#include "cli/server_flags.h"

#include <absl/strings/str_cat.h>
#include <google/protobuf/stubs/logging.h>
#include <unistd.h>

#include <csignal>

#include "base/log.h"
#include "base/names.h"
#include "base/status.h"
#include "base/token.h"
#include "cli/pool_flags.h"

namespace kvtarn::cli {
namespace {

const std::vector<std::string> kLogLevels = {"debug", "info", "warn", "error", "off"};  // As LogLevel.
constexpr size_t kShortTokenBytes = 20;

sigset_t StopSignals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  return signals;
}

void AddAddress(Command& command, std::string name, std::string& address, std::string help) {
  // Whoever gives two expects the server on both.
  const auto set = [&address, given = false](const std::string& text) mutable {
    if (std::exchange(given, true) && text != address) {
      return absl::InvalidArgumentError(
          absl::StrCat("it takes one address, and was given both ", address, " and ", text));
    }
    address = text;
    return net::ParseAddress(text).status();
  };
  command.AddCustom({name, help, "HOST:PORT", address, set});
}

std::string HostOf(const std::string& address) { return net::ParseAddress(address)->host; }

bool IsLoopback(const std::string& host) {
  return host == "localhost" || host == "::1" ||
         (host.starts_with("127.") && host.find_first_not_of("0123456789.") == std::string::npos);
}

absl::Status CheckCredentials(const net::Identity& identity) {
  for (const std::string& token : identity.Tokens()) {
    if (!Credential::Parse(token).scope.empty()) {
      return absl::InvalidArgumentError("a server needs the pool's own token, not one derived from it");
    }
    if (token.size() < kShortTokenBytes) {
      KVTARN_LOG(kWarn, "a token this short can be guessed; make one with `kvtarn token --new`");
    }
  }
  KVTARN_TRY(identity.Tls(net::TlsSide::kCaller).status());
  return identity.Tls(net::TlsSide::kServer).status();
}

absl::Status Check(const ServerFlags& flags) {
  if (!IsServerName(flags.name)) {
    return absl::InvalidArgumentError(
        absl::StrCat("--name: expected ", kServerNameRule, "; not '", flags.name, "'"));
  }
  if (flags.identity.token.empty() && !flags.insecure) KVTARN_TRY(CheckNoTokenWasMeant());
  for (const auto& [flag, address] : {std::pair{"--listen", flags.listen}, {"--http", flags.http}}) {
    if (address.empty() || IsLoopback(HostOf(address)) || !flags.identity.token.empty() || flags.insecure)
      continue;
    return absl::InvalidArgumentError(absl::StrCat(
        flag, " ", address, " is open to the network: give a token (--token-file), or say --insecure"));
  }
  const std::string advertised = HostOf(flags.advertise.empty() ? flags.listen : flags.advertise);
  if (advertised == "0.0.0.0" || advertised == "::") {
    return absl::InvalidArgumentError(absl::StrCat(
        "nobody can connect to ", advertised, ": give this machine's address with --advertise HOST:PORT"));
  }
  return CheckCredentials(flags.identity);
}

}  // namespace

std::string HostName() {
  char name[256] = {};
  gethostname(name, sizeof(name) - 1);
  return name;
}

void AddServerFlags(Command& command, ServerFlags& flags) {
  command.ReadsSettings();
  command.Add("--name", flags.name, "Unique in the pool, and kept across restarts (default: the host's name)")
      .Shown("NAME");
  AddAddress(command, "--listen", flags.listen, "Where to take the pool's connections");
  AddAddress(command, "--advertise", flags.advertise, "Where others reach this server (default: --listen)");
  // Gives metrics, health probes and the status page; that gain was not measured. Off, since it opens one
  // more port, whose address you must choose. Turn it on for any pool that is monitored or supervised. With
  // 1,800 stand-in nodes, a scrape took 7-8 ms. See journal/watching-a-pool.md.
  AddAddress(command, "--http", flags.http,
             "Where to serve /metrics, /healthz, /readyz and any status page (default: nowhere)");
  AddTokenFlags(command, flags.identity.token, &flags.identity.token_file);
  AddTlsFlag(command, flags.identity.tls_dir);
  // Saves handing out a token. No gain in speed could be measured: a token's cost was within the noise
  // (journal/credentials.md; no entry covers this flag itself). Off, since anyone who can connect could read
  // and forge every chunk. Turn it on only where you trust all who can reach the port.
  command.Add("--insecure", flags.insecure, "Listen beyond loopback even without a token");
  command.AddChoice("--log-level", flags.log_level, "debug, info, warn, error or off", kLogLevels)
      .Shown("LEVEL");
}

absl::StatusOr<net::Fd> PrepareServer(ServerFlags& flags) {
  if (flags.name.empty()) flags.name = HostName();
  KVTARN_TRY(Check(flags));
  SetLogLevel(static_cast<LogLevel>(std::ranges::find(kLogLevels, flags.log_level) - kLogLevels.begin()));
  // Protobuf's own handler writes to standard error, and so would wait for the log's reader.
  google::protobuf::SetLogHandler([](google::protobuf::LogLevel, const char*, int, const std::string& text) {
    KVTARN_LOG(kError, "protobuf reports an error", {"error", text});
  });
  HoldStopSignals();
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);  // A limit on the size of files is then an error like any other.
  net::RaiseFileLimit();

  absl::StatusOr<net::Fd> listener = net::Listen(flags.listen);
  KVTARN_TRY(listener.status());
  absl::StatusOr<net::Fd> on_ipv6 = net::HoldPortOnIpv6(*listener);
  KVTARN_TRY(on_ipv6.status());
  on_ipv6->Release();  // It is held until the process ends.
  if (flags.advertise.empty()) {
    flags.advertise =
        absl::StrCat(flags.listen.substr(0, flags.listen.rfind(':')), ":", net::LocalPort(*listener));
  }
  flags.identity.advertised = flags.advertise;
  return listener;
}

absl::StatusOr<std::unique_ptr<monitor::HttpServer>> ServeHttp(const ServerFlags& flags,
                                                               std::vector<monitor::Route> routes) {
  if (flags.http.empty()) return nullptr;
  absl::StatusOr<net::Fd> listener = net::Listen(flags.http);
  if (!listener.ok()) return absl::UnavailableError(absl::StrCat("--http: ", listener.status().message()));
  return std::make_unique<monitor::HttpServer>(*std::move(listener), flags.identity, std::move(routes));
}

void HoldStopSignals() {
  const sigset_t signals = StopSignals();
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

int WaitForStopSignal(Duration timeout) {
  const sigset_t signals = StopSignals();
  const timespec wait = {.tv_sec = timeout / 1s, .tv_nsec = (timeout % 1s).count()};
  while (true) {
    const int signal = sigtimedwait(&signals, nullptr, timeout == Duration::max() ? nullptr : &wait);
    if (signal > 0 || errno != EINTR) return std::max(signal, 0);  // Being paused and resumed interrupts it.
  }
}

}  // namespace kvtarn::cli
