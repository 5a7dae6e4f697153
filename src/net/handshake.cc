#include "net/handshake.h"

#include <absl/strings/str_cat.h>

#include "base/log.h"
#include "base/probe.h"
#include "kvtarn/limits.h"
#include "net/clock.h"
#include "net/rejections.h"
#include "wire/outbox.h"
#include "wire/pinned.h"
#include "wire/version.h"

namespace kvtarn::net {
namespace {

constexpr uint32_t kMaxHandshakeBytes = 16384;

constexpr char kTlsWanted[] = "this pool uses TLS; give --tls-dir or KVTARN_TLS_DIR (in code, tls_dir)";
constexpr char kNoTls[] = "this server does not use TLS; give no TLS folder";

// Under TLS a proof is good for one session only, so that not even a holder of a certificate can pass it on.
std::string Prove(const Stream& stream, std::string side, const std::string& secret, const wire::Hello& hello,
                  const wire::Welcome& welcome) {
  if (stream.tls() != nullptr) side += stream.tls()->Binding();
  const wire::Addressee& meant = hello.addressee();
  return Mac(secret, {side, hello.name_space(), hello.scope(), hello.nonce(), welcome.nonce(),
                      meant.address(), meant.server_end(), meant.caller_end()});
}

std::string CallersSide(const wire::Proof& proof) { return absl::StrCat("caller", proof.age_us(), ":"); }

wire::Addressee AddresseeOf(const Stream& stream, const std::string& address) {
  wire::Addressee addressee;
  addressee.set_address(Unpinned(address));
  addressee.set_server_end(PeerEnd(stream.socket()));
  addressee.set_caller_end(OwnEnd(stream.socket()));
  return addressee;
}

// Whether the login was made for another connection. Whoever binds a server's port gets its callers' proofs,
// and could otherwise pass them on: to another server, or to that one when it is back.
// `recent` says that this server was already listening when the caller dialled. There is no answer if it
// cannot tell just now.
std::optional<bool> WasPassedOn(const Stream& stream, const Identity& identity, const wire::Hello& hello,
                                bool recent) {
  if (stream.tls() != nullptr) return false;  // A proof is tied to its TLS session already.
  const wire::Addressee& meant = hello.addressee();
  const Fd& socket = stream.socket();
  // The first holds under any name for this machine, and the second behind any translation of addresses.
  if (meant.server_end() != OwnEnd(socket) && meant.address() != identity.advertised) return true;
  // Nobody else can have had the port then. What stands in between is the caller's own network, such as that
  // of a rootless container.
  if (recent && meant.server_end() == OwnEnd(socket)) return false;
  // Nothing else comes between two processes of one machine, unless the server advertises a proxy's port.
  const bool same_port = ParseAddress(meant.address()).value_or(HostPort{}).port == LocalPort(socket);
  if (!same_port || meant.caller_end() == PeerEnd(socket)) return false;
  return IsOwnAddress(PeerHost(socket));
}

// Any error but Unavailable is a reason to stop trying.
Task<absl::Status> Open(Stream& stream, const std::string& address, const Identity& identity) {
  const absl::StatusOr<TlsContext> tls = identity.Tls(TlsSide::kCaller);
  if (!tls.ok()) co_return tls.status();
  const std::string end = PinnedEnd(address);
  const bool connected = co_await stream.Connect(end);
  if (!connected) co_return absl::UnavailableError(absl::StrCat("cannot connect to ", address));
  stream.BeginTrial(kHandshakeTimeout);
  if (*tls == nullptr) co_return absl::OkStatus();
  const std::string host = ParseAddress(Unpinned(address)).value_or(HostPort{address}).host;
  const absl::Status started = co_await stream.StartTls(*tls, host);
  co_return absl::IsInvalidArgument(started) ? absl::InvalidArgumentError(kNoTls) : started;
}

// For a peer that speaks something else, and may or may not understand.
Task<void> Protest(Stream& stream, const char* why) {
  wire::Welcome welcome;
  welcome.set_version(wire::kProtocolVersion);
  welcome.set_rejection(why);
  stream.QueueFrame(welcome);
  co_await stream.Flush();
}

Task<bool> Exchange(Stream& stream, const google::protobuf::MessageLite& ours,
                    google::protobuf::MessageLite& theirs) {
  stream.QueueFrame(ours);
  const bool sent = co_await stream.Flush();
  if (!sent) co_return false;
  co_return co_await stream.ReadFrame(theirs, kMaxHandshakeBytes);
}

bool IsOfAClient(const wire::Hello& hello) { return !hello.name_space().empty(); }

uint32_t ProtocolFor(const wire::Hello& hello) {
  return IsOfAClient(hello) ? wire::kClientProtocolVersion : wire::kProtocolVersion;
}

std::string ProtocolsDiffer(uint32_t of_server, const wire::Hello& hello) {
  return absl::StrCat("this server speaks protocol version ", of_server, " and the caller version ",
                      hello.version(),
                      IsOfAClient(hello) ? ". Upgrade whichever is older"
                                         : ". A pool cannot roll to another, but must stop and start",
                      ", as docs/upgrades.md describes");
}

std::string ObjectionTo(const wire::Hello& hello, bool pool_has_token) {
  if (hello.version() != ProtocolFor(hello)) return ProtocolsDiffer(ProtocolFor(hello), hello);
  if (hello.name_space().size() > kMaxKeyBytes)
    return absl::StrCat("a namespace is at most ", kMaxKeyBytes, " bytes");
  if (pool_has_token && hello.nonce().empty())
    return "this pool needs a token; give --token-file or KVTARN_TOKEN (in code, token_file)";
  if (!pool_has_token && !hello.nonce().empty())
    return "this pool has no token, so it cannot prove itself; give none";
  return "";
}

// Fills in `reply`, and returns the caller's rights unless that is a rejection.
std::optional<Rights> Judge(const Stream& stream, const std::vector<std::string>& tokens,
                            const wire::Hello& hello, const wire::Welcome& welcome, const wire::Proof& proof,
                            wire::Proof& reply) {
  const std::optional<Scope> scope = Scope::FromText(hello.scope());
  for (const std::string& token : tokens) {
    const std::string secret = Credential::Derive(token, hello.scope()).secret;
    if (!scope || !SameSecret(proof.mac(), Prove(stream, CallersSide(proof), secret, hello, welcome)))
      continue;
    if (!scope->Covers(hello.name_space()) &&
        (scope->level != Scope::Level::kMonitor || !hello.name_space().empty())) {
      reply.set_rejection("this token is not for that namespace, or not for administration");
      return std::nullopt;
    }
    reply.set_mac(Prove(stream, "server", secret, hello, welcome));
    return Rights(*scope, hello.name_space(), token);
  }
  reply.set_rejection("the token is wrong, or has been replaced");
  return std::nullopt;
}

Task<bool> SendVerdict(Stream& stream, const google::protobuf::MessageLite& verdict,
                       const std::string& rejection) {
  if (!rejection.empty()) KVTARN_LOG(kWarn, "turned a peer away", {"reason", rejection});
  stream.QueueFrame(verdict);
  const bool sent = co_await stream.Flush();
  co_return rejection.empty() && sent;
}

Task<absl::Status> DialOnce(Stream& stream, std::string address, const Identity& identity) {
  const Instant began = Now();
  const Way way = SplitVia(address);
  if (!way.relay.empty()) address = way.relay;
  const auto silence = [&] {
    return absl::UnavailableError(absl::StrCat("no kvtarn server answered at ", address));
  };
  const auto refusal = [&](const std::string& why) {
    return absl::PermissionDeniedError(absl::StrCat(address, ": ", why));
  };
  const absl::Status opened = co_await Open(stream, address, identity);
  if (!opened.ok()) co_return absl::IsUnavailable(opened) ? opened : refusal(std::string(opened.message()));

  const std::vector<std::string> tokens = identity.Tokens();
  const Credential credential = Credential::Parse(tokens.empty() ? "" : tokens.front());
  wire::Hello hello;
  if (!way.relay.empty()) hello.set_forward_to(way.server);
  hello.set_name_space(identity.name_space);
  hello.set_version(ProtocolFor(hello));
  hello.set_scope(credential.scope);
  hello.set_metadata_server(identity.metadata_server);
  if (!tokens.empty()) {
    hello.set_nonce(RandomSecret());
    *hello.mutable_addressee() = AddresseeOf(stream, address);
  }
  wire::Welcome welcome;
  const bool welcomed = co_await Exchange(stream, hello, welcome);
  if (!welcomed) co_return silence();
  if (welcome.version() != hello.version() && welcome.rejection() != kTlsWanted) {
    co_return absl::Status(kOtherProtocol,
                           absl::StrCat(address, ": ", ProtocolsDiffer(welcome.version(), hello)));
  }
  if (!welcome.rejection().empty()) co_return refusal(welcome.rejection());
  if (tokens.empty()) co_return absl::OkStatus();

  wire::Proof proof;
  proof.set_age_us(ToMicros(Now() - began));
  proof.set_mac(Prove(stream, CallersSide(proof), credential.secret, hello, welcome));
  wire::Proof reply;
  const bool judged = co_await Exchange(stream, proof, reply);
  if (!judged) co_return silence();
  if (!reply.rejection().empty()) co_return refusal(reply.rejection());
  if (!SameSecret(reply.mac(), Prove(stream, "server", credential.secret, hello, welcome))) {
    co_return refusal("this server does not know the pool's token");
  }
  co_return absl::OkStatus();
}

}  // namespace

Task<absl::Status> Dial(Stream& stream, std::string address, const Identity& identity) {
  while (true) {
    const absl::Status outcome = co_await DialOnce(stream, address, identity);
    if (!stream.EndTrial(/*passed=*/!absl::IsUnavailable(outcome))) co_return outcome;
  }
}

std::vector<std::string> PinnedAddresses(const Stream& stream, const std::string& address) {
  const absl::StatusOr<HostPort> parsed = ParseAddress(address);
  if (!parsed.ok() || !SplitVia(address).relay.empty() || Unpinned(address) != address) return {};
  std::vector<std::string> pinned;
  for (const std::string& ip : stream.IpsOfHost()) {
    if (ip != parsed->host) pinned.push_back(Pinned(ip, address));
  }
  return pinned;
}

Task<absl::Status> AcceptTls(Stream& stream, const Identity& identity) {
  const absl::StatusOr<TlsContext> tls = identity.Tls(TlsSide::kServer);
  if (!tls.ok() || *tls == nullptr) co_return tls.status();
  const std::string no_host;
  co_return co_await stream.StartTls(*tls, no_host);
}

Task<std::optional<Rights>> Admit(Stream& stream, const Identity& identity, Instant listening_since,
                                  wire::Hello& hello) {
  const absl::Status secured = co_await AcceptTls(stream, identity);
  if (absl::IsInvalidArgument(secured)) co_await Protest(stream, kTlsWanted);
  if (!secured.ok()) co_return std::nullopt;
  const bool heard = co_await stream.ReadFrame(hello, kMaxHandshakeBytes);
  if (!heard && stream.HasInput()) co_await Protest(stream, "that was not the greeting of kvtarn's protocol");
  if (!heard) co_return std::nullopt;

  const std::vector<std::string> tokens = identity.Tokens();
  wire::Welcome welcome;
  welcome.set_version(ProtocolFor(hello));
  welcome.set_rejection(ObjectionTo(hello, !tokens.empty()));
  if (!tokens.empty() && !KVTARN_MUTANT("login_has_no_challenge")) welcome.set_nonce(RandomSecret());
  if (!tokens.empty() && hello.nonce().empty()) ++rejections.connections;
  const uint64_t listened_us = ToMicros(Now() - listening_since);  // Before the caller can make its proof.
  const bool welcomed = co_await SendVerdict(stream, welcome, welcome.rejection());
  if (!welcomed) co_return std::nullopt;
  if (tokens.empty()) co_return Rights(Scope(), hello.name_space(), "");

  wire::Proof proof;
  const bool proved = co_await stream.ReadFrame(proof, kMaxHandshakeBytes);
  if (!proved) co_return std::nullopt;
  wire::Proof reply;
  std::optional<Rights> rights = Judge(stream, tokens, hello, welcome, proof, reply);
  const std::optional<bool> passed_on =
      rights ? WasPassedOn(stream, identity, hello, /*recent=*/proof.age_us() < listened_us / 2) : false;
  if (!passed_on) {  // A caller takes a refusal for final, and dials again after this.
    KVTARN_LOG(kWarn,
               "hanging up on a login that cannot be checked; this server may be short of descriptors");
    co_return std::nullopt;
  }
  if (*passed_on) {
    rights.reset();
    reply.clear_mac();  // With it, whoever stands in between could pose as a server.
    reply.set_rejection(absl::StrCat("this login was passed on by another program; dial this server as ",
                                     identity.advertised, ", or use TLS to go through a proxy"));
  }
  if (!rights) ++rejections.connections;
  const bool admitted = co_await SendVerdict(stream, reply, reply.rejection());
  if (!admitted) co_return std::nullopt;
  co_return rights;
}

}  // namespace kvtarn::net
