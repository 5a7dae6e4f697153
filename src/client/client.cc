// The public API: checks its arguments, and hands each call to the client's thread.
#include "kvtarn/client.h"

#include <absl/strings/str_cat.h>
#include <cxxabi.h>

#include <boost/sort/spreadsort/integer_sort.hpp>
#include <future>

#include "base/log.h"
#include "base/memory_reserve.h"
#include "base/namespaces.h"
#include "base/object.h"
#include "base/openssl_use.h"
#include "base/signals_blocked.h"
#include "base/token.h"
#include "client/client_thread.h"
#include "net/machine.h"
#include "net/thread.h"
#include "pack/format.h"

namespace kvtarn {
namespace {

using client::CallStart;
using client::ClientActor;

template <typename... Parts>
void Require(bool condition, const Parts&... message) {
  if (!condition) throw std::invalid_argument(absl::StrCat(message...));
}

client::Settings Checked(const ClientOptions& options, client::Whereabouts pool) {
  const auto seeds = net::ParseAddressList(options.address);
  Require(seeds.ok(), seeds.status().message());
  Require(!options.name_space.empty() && options.name_space.size() <= kMaxKeyBytes, "a namespace is 1 to ",
          kMaxKeyBytes, " bytes long");
  Require(!IsPrefixPattern(options.name_space), "a namespace cannot end in *, which makes it a pattern");
  Require(options.replicas >= 0 && options.replicas <= kMaxReplicas, "replicas must be from 1 to ",
          kMaxReplicas);
  Require(options.parities >= 0 && options.parities <= kMaxParities, "parities must be 1 or ", kMaxParities);
  Require(options.parities == 0 || options.replicas == 0,
          "give replicas or parities, not both: whole copies have no parity");
  Require(options.timeout > 0s, "the timeout must be positive");
  Require(options.threads >= 0 && options.threads <= 256, "threads must be from 1 to 256");
  Require(options.max_connections >= 0, "max_connections must be positive, or zero for the default");
  Require(options.shared_bytes >= size_t{1} << 20 && options.shared_bytes <= size_t{64} << 30,
          "shared_bytes must be from 1 MiB to 64 GiB");
  return {.seeds = *seeds,
          .pool = std::move(pool),
          .replicas = options.replicas,
          .parities = options.parities,
          .local_node = options.local_node,
          .machine = net::MachineId(),
          .shares = !options.share_with.empty()};
}

net::Identity CheckedIdentity(const ClientOptions& options, const net::Identity* inherited) {
  Require(options.token.empty() || options.token_file.empty(), "give a token or a token file, not both");
  const auto tokens = ParseTokens(options.token);
  Require(tokens.ok(), "token: ", tokens.status().message());
  Require(!tokens->empty() || options.token.find('#') == std::string::npos,
          "token: it has no token; a line that begins with # is a comment");
  const net::Identity identity{.token = options.token,
                               .name_space = options.name_space,
                               .token_file = options.token_file,
                               .tls_dir = options.tls_dir,
                               .files_may_hang = true};
  if (inherited != nullptr) identity.Inherit(*inherited);
  Require(options.token_file.empty() || !identity.Tokens().empty(), "cannot read a token from ",
          options.token_file);
  const absl::Status tls = identity.Tls(net::TlsSide::kCaller).status();
  Require(tls.ok(), tls.message());
  return identity;
}

// A chunk is verified as it lands, so one that another then overwrote would pass for right.
bool Overlap(std::span<const Buffer> buffers) {
  std::vector<std::pair<uintptr_t, size_t>> ranges;
  for (const Buffer& buffer : buffers) {
    for (const std::span<std::byte> piece : buffer) {
      if (!piece.empty()) ranges.emplace_back(reinterpret_cast<uintptr_t>(piece.data()), piece.size());
    }
  }
  // By radix, since a restore may have 100,000 pieces, and moves nothing until they are sorted.
  boost::sort::spreadsort::integer_sort(ranges.begin(), ranges.end(),
                                        [](const auto& range, unsigned bits) { return range.first >> bits; });
  const auto runs_into = [](const auto& one, const auto& next) {
    return one.first + one.second > next.first;
  };
  return std::ranges::adjacent_find(ranges, runs_into) != ranges.end();
}

std::optional<Layout> Checked(const std::optional<Layout>& layout) {
  Require(!layout || pack::IsValid(*layout),
          "a layout's planes, block_tokens and row must be at least 1, and a block at most ",
          kMaxObjectBytes >> 20, " MiB");
  return layout;
}

Duration CheckedKeep(std::chrono::nanoseconds term) {
  Require(term >= 0s && term <= kLongestKeep, "the time to keep must be from 0 to ", kLongestKeep.count(),
          " seconds");
  return std::chrono::ceil<std::chrono::milliseconds>(term);
}

bool IsReadOnly(const net::Identity& identity) {
  const std::vector<std::string> tokens = identity.RecentTokens();
  const std::string scope = tokens.empty() ? "" : Credential::Parse(tokens.front()).scope;
  return Scope::FromText(scope).value_or(Scope{}).level < Scope::Level::kWrite;
}

// The caller's code may ask for more memory than there will ever be, so it is never made to wait for that.
template <typename Result>
std::function<void(Result)> Callback(std::function<void(Result)> callback) {
  if (!callback) return callback;
  return [callback = std::move(callback)](Result result) {
    try {
      const OnNoMemory policy(OnNoMemory::kDrawOrThrow);
      callback(std::move(result));
    } catch (const std::bad_alloc&) {
      KVTARN_LOG(kError, "a callback ran out of memory, and did not finish");
    }
  };
}

template <typename Result>
std::function<void(Result)> Done(std::function<void(Result)> done) {
  Require(done != nullptr, "`done` must not be empty");
  return Callback(std::move(done));
}

// For a read that has no caller's buffer. Its pages are touched only if its slot has to be given up.
client::Chunk::BufferFor SpareBuffer() {
  return [memory = std::shared_ptr<std::byte[]>()](size_t size) mutable {
    try {
      const OnNoMemory policy(OnNoMemory::kThrow);
      memory = std::make_unique_for_overwrite<std::byte[]>(size);
      return Pieces{std::span(memory.get(), size)};
    } catch (const std::bad_alloc&) {
      return Pieces{};
    }
  };
}

}  // namespace

class Client::Impl {
 public:
  Impl(const ClientOptions& options, const Impl* inherited)
      : name_space(options.name_space),
        timeout(options.timeout),
        layout(Checked(options.layout)),
        identity(CheckedIdentity(options, inherited != nullptr ? &inherited->identity : nullptr)),
        thread(
            Checked(options, inherited != nullptr ? inherited->thread.whereabouts() : client::Whereabouts()),
            identity, options) {}

  HashedKey Hash(std::string_view key) const {
    Require(!key.empty() && key.size() <= kMaxKeyBytes, "a key is 1 to ", kMaxKeyBytes,
            " bytes long, and this one has ", key.size());
    return HashKey(name_space, key);
  }

  std::vector<HashedKey> Hash(std::span<const std::string> keys, size_t buffers) const {
    Require(keys.size() <= kMaxKeysPerCall, "a call takes at most ", kMaxKeysPerCall,
            " keys; split the batch");
    Require(keys.size() == buffers, "give one buffer for each key, not ", buffers, " for ", keys.size());
    std::vector<HashedKey> hashed;
    for (const std::string& key : keys) hashed.push_back(Hash(key));
    return hashed;
  }

  Duration TimeoutOf(const CallOptions& options) const {
    Require(options.timeout.value_or(timeout) > 0s, "the timeout must be positive");
    return std::min<Duration>(options.timeout.value_or(timeout), 24h);
  }

  CallId Start(const CallOptions& options, std::function<void(ClientActor&, CallStart)> begin) {
    return thread.Start(TimeoutOf(options), std::move(begin));
  }

  CallId Lookup(std::span<const std::string> keys, client::LookupTerms terms,
                std::function<void(ReadResult)> done, const CallOptions& options) {
    return Start(options, [hashed = Hash(keys, keys.size()), terms, done = Done(std::move(done))](
                              ClientActor& logic, CallStart start) mutable {
      logic.Lookup(start, hashed, std::move(done), terms);
    });
  }

  CallId Restore(client::RestoreRequest request, std::function<void(ReadResult)> done,
                 const CallOptions& options) {
    return Start(options, [request = std::move(request), done = Done(std::move(done))](
                              ClientActor& logic, CallStart start) mutable {
      logic.Restore(start, std::move(request), std::move(done));
    });
  }

  // Turns `start(done)`, an asynchronous call, into a blocking one.
  template <typename Result, typename Starter>
  Result Await(Starter start) {
    Require(!thread.IsCurrent(), "a callback must not make a blocking call");
    const auto promise = std::make_shared<std::promise<Result>>();
    auto future = promise->get_future();
    start([promise](Result result) { promise->set_value(std::move(result)); });
    Result result = future.get();
    ThrowIfRejected();
    return result;
  }

  // The servers would only hang up.
  void ThrowIfReadOnly() const {
    if (IsReadOnly(identity))
      throw Rejected("this token may only read; make another with `kvtarn token --write`");
  }

  void ThrowIfRejected() const {
    const absl::Status rejection = thread.rejection();
    if (absl::IsPermissionDenied(rejection)) throw Rejected(std::string(rejection.message()));
  }

  const std::string name_space;
  const Duration timeout;
  const std::optional<Layout> layout;
  const net::Identity identity;
  client::ClientThread thread;
};

Client::Client(ClientOptions options) {
  const SignalsBlocked blocked;
  BeginMemoryReserve();
  impl_ = std::make_unique<Impl>(options, nullptr);
}

Client::Client(ClientOptions options, const Client& inherited) {
  const SignalsBlocked blocked;
  BeginMemoryReserve();
  impl_ = std::make_unique<Impl>(options, inherited.impl_.get());
}

Client::~Client() {
  // Its threads might never end, and the process is about to.
  if (OpenSslHasEnded()) {
    std::ignore = impl_.release();
  } else if (impl_->thread.IsCurrent()) {
    // A thread cannot wait for its own end. If there is no other to be had, the calls end all the same.
    Impl* const impl = impl_.release();
    impl->thread.BeginClosing();
    net::StartDetached([impl] { delete impl; });
  }
}

CallId Client::LookupAsync(std::span<const std::string> keys, std::function<void(ReadResult)> done,
                           const CallOptions& options) {
  client::LookupTerms terms;
  if (options.read_ahead) terms.advice = wire::Lookup::READ_AHEAD;
  return impl_->Lookup(keys, terms, std::move(done), options);
}

CallId Client::ProbeAsync(std::span<const std::string> keys, std::function<void(ReadResult)> done,
                          const CallOptions& options) {
  if (!options.near) return impl_->Lookup(keys, {.intent = wire::Lookup::PROBE}, std::move(done), options);
  return impl_->Start(options,
                      [hashed = impl_->Hash(keys, keys.size()), done = Done(std::move(done))](
                          ClientActor& logic, CallStart start) { logic.ProbeNear(start, hashed, done); });
}

void Client::Prefetch(std::span<const std::string> keys, const CallOptions& options) {
  if (options.near) {
    client::RestoreRequest request{
        .keys = impl_->Hash(keys, keys.size()), .optional = true, .only_to_near = true};
    request.buffers.assign(keys.size(), SpareBuffer());
    impl_->Restore(
        std::move(request), [](const ReadResult&) {}, options);
    return;
  }
  impl_->Lookup(
      keys, {.intent = wire::Lookup::PROBE, .advice = wire::Lookup::PREFETCH}, [](const ReadResult&) {},
      options);
}

CallId Client::KeepAsync(std::span<const std::string> keys, std::chrono::nanoseconds term,
                         std::function<void(ReadResult)> done, const CallOptions& options) {
  impl_->ThrowIfReadOnly();
  return impl_->Lookup(keys, {.intent = wire::Lookup::KEEP, .keep_for = CheckedKeep(term)}, std::move(done),
                       options);
}

CallId Client::RestoreAsync(std::span<const std::string> keys, std::span<const Buffer> buffers,
                            std::function<void(ReadResult)> done, const CallOptions& options) {
  client::RestoreRequest request{.keys = impl_->Hash(keys, buffers.size()),
                                 .past_gaps = options.past_gaps,
                                 .optional = true,
                                 .on_ready = Callback(options.on_ready),
                                 .wait = options.wait,
                                 .shared = options.shared && !options.past_gaps,
                                 .lend = options.lend};
  Require(options.wait >= 0s, "the wait must not be negative");
  Require(!Overlap(buffers), "the buffers of a restore must not overlap, nor the parts of one buffer");
  request.ReadInto(buffers);
  return impl_->Restore(std::move(request), std::move(done), options);
}

CallId Client::GetAsync(std::string_view key, std::function<std::span<std::byte>(size_t)> allocate,
                        std::function<void(ReadResult)> done, const CallOptions& options) {
  client::RestoreRequest request{.keys = {impl_->Hash(key)}};
  request.buffers.emplace_back([allocate = std::move(allocate)](size_t size) {
    try {
      const OnNoMemory policy(OnNoMemory::kThrow);
      return Pieces{allocate(size)};
    } catch (const abi::__forced_unwind&) {
      throw;  // The thread is being ended, as Python does to those that call it while it exits.
    } catch (...) {
      return Pieces{};
    }
  });
  return impl_->Restore(std::move(request), std::move(done), options);
}

CallId Client::PublishAsync(std::span<const std::string> keys, std::span<const ConstBuffer> buffers,
                            std::function<void(std::vector<PutResult>)> done, const CallOptions& options) {
  impl_->ThrowIfReadOnly();
  for (const ConstBuffer& buffer : buffers) {
    const uint64_t size = SizeOf(buffer);
    Require(IsObjectSize(size), "an object is 1 byte to ", kMaxObjectBytes >> 20,
            " MiB long, and this one has ", size, " bytes");
  }
  client::PublishRequest request{.keys = impl_->Hash(keys, buffers.size()),
                                 .buffers = {buffers.begin(), buffers.end()}};
  request.layout = options.layout ? Checked(options.layout) : impl_->layout;
  request.keep_for = CheckedKeep(options.keep_for);
  request.position.depth = static_cast<uint32_t>(options.prefix.size());
  for (const auto& key : options.prefix) request.prefix.push_back(impl_->Hash(key).key);
  if (!request.prefix.empty()) request.position.parent = request.prefix.back();
  if (!keys.empty()) request.position.proposal = static_cast<GroupId>(HashKey("", keys.back()).key.low | 1);
  return impl_->Start(options, [request = std::move(request), done = Done(std::move(done))](
                                   ClientActor& logic, CallStart start) mutable {
    logic.Publish(start, std::move(request), std::move(done));
  });
}

CallId Client::RemoveAsync(std::string_view key, std::function<void(bool)> done, const CallOptions& options) {
  impl_->ThrowIfReadOnly();
  const Key hashed = impl_->Hash(key).key;
  return impl_->Start(options, [hashed, done = Done(std::move(done))](ClientActor& logic, CallStart start) {
    logic.Remove(start, hashed, done);
  });
}

CallId Client::ClearAsync(std::function<void(bool)> done, const CallOptions& options) {
  impl_->ThrowIfReadOnly();
  const NamespaceId name_space = HashNamespace(impl_->name_space);
  return impl_->Start(options,
                      [name_space, done = Done(std::move(done))](ClientActor& logic, CallStart start) {
                        logic.Clear(start, name_space, done);
                      });
}

ReadResult Client::Lookup(std::span<const std::string> keys, const CallOptions& options) {
  return impl_->Await<ReadResult>([&](auto done) { LookupAsync(keys, done, options); });
}

ReadResult Client::Probe(std::span<const std::string> keys, const CallOptions& options) {
  return impl_->Await<ReadResult>([&](auto done) { ProbeAsync(keys, done, options); });
}

ReadResult Client::Keep(std::span<const std::string> keys, std::chrono::nanoseconds term,
                        const CallOptions& options) {
  return impl_->Await<ReadResult>([&](auto done) { KeepAsync(keys, term, done, options); });
}

ReadResult Client::Restore(std::span<const std::string> keys, std::span<const Buffer> buffers,
                           const CallOptions& options) {
  return impl_->Await<ReadResult>([&](auto done) { RestoreAsync(keys, buffers, done, options); });
}

std::vector<PutResult> Client::Publish(std::span<const std::string> keys,
                                       std::span<const ConstBuffer> buffers, const CallOptions& options) {
  return impl_->Await<std::vector<PutResult>>([&](auto done) { PublishAsync(keys, buffers, done, options); });
}

PutResult Client::Put(std::string_view key, std::span<const std::byte> data, const CallOptions& options) {
  return Publish(std::array{std::string(key)}, std::array{ConstBuffer{data}}, options).front();
}

std::optional<std::vector<std::byte>> Client::Get(std::string_view key, const CallOptions& options) {
  // This runs on the client's thread, where a vector would touch every page while all other calls wait.
  std::unique_ptr<std::byte[]> memory;
  std::span<std::byte> bytes;
  const auto allocate = [&](size_t size) {
    memory = std::make_unique_for_overwrite<std::byte[]>(size);
    return bytes = {memory.get(), size};
  };
  const auto result = impl_->Await<ReadResult>([&](auto done) { GetAsync(key, allocate, done, options); });
  if (result.stopped_by == StopReason::kSize) throw std::bad_alloc();
  if (result.count == 0) return std::nullopt;
  return std::vector(bytes.begin(), bytes.end());
}

bool Client::Remove(std::string_view key, const CallOptions& options) {
  return impl_->Await<bool>([&](auto done) { RemoveAsync(key, done, options); });
}

bool Client::Clear(const CallOptions& options) {
  return impl_->Await<bool>([&](auto done) { ClearAsync(done, options); });
}

void Client::Cancel(CallId call) { impl_->thread.Cancel(call); }

void Client::ThrowIfRejected() const { impl_->ThrowIfRejected(); }

std::map<std::string, uint64_t> Client::Counters() const { return impl_->thread.counters().ByName(); }

}  // namespace kvtarn
