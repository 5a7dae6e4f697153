#include "bench/stores/reference.h"

#include <absl/strings/str_cat.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <atomic>
#include <deque>
#include <mutex>
#include <thread>

#include "base/status.h"
#include "bench/blocking_io.h"
#include "bench/stores/lanes.h"

namespace kvtarn::bench {
namespace {

constexpr int kStreams = 8;
// With more servers than this, a connection is made when it is first needed.
constexpr size_t kMostConnectedAhead = 64;
constexpr size_t kMostStandIns = 4;
// Chunks are cut up, so that a short restore uses every stream, and does not wait long for a publish's.
constexpr uint32_t kLongestSliceBytes = 4 << 20;
constexpr uint32_t kShortestSliceBytes = 128 << 10;
constexpr double kSliceSeconds = 0.004;

// A read is answered with the bytes. A write is followed by them, and answered with one byte.
struct Header {
  uint64_t tape_offset;
  uint32_t size_bytes;
  uint32_t writing;
};

// Each request is served by blocking calls on a thread of its own, and one thread is always left waiting for
// the next. A thread for each connection would be 40,000 at 200 servers, which is more than many a kernel
// allows.
class ReferenceServer {
 public:
  ReferenceServer(const Tape& tape, std::span<std::byte> memory) : tape_(tape), memory_(memory) {}

  [[noreturn]] void Run(const net::Fd& listener) {
    AddThread();
    while (true) {
      const int socket = connections_.emplace_back(Accept(listener)).get();
      Await(socket, EPOLL_CTL_ADD);
    }
  }

 private:
  void Await(int socket, int operation) const {
    epoll_event event{.events = EPOLLIN | EPOLLONESHOT, .data = {.fd = socket}};
    epoll_ctl(requests_.get(), operation, socket, &event);
  }

  void AddThread() {
    ++waiting_;
    std::thread([this] {
      while (true) {
        epoll_event event{};
        if (epoll_wait(requests_.get(), &event, 1, -1) != 1) continue;
        if (--waiting_ == 0) AddThread();
        const bool served = Serve(event.data.fd);
        ++waiting_;
        served ? Await(event.data.fd, EPOLL_CTL_MOD) : void(shutdown(event.data.fd, SHUT_RDWR));
      }
    }).detach();
  }

  bool Serve(int socket) {
    Header header{};
    if (!ReceiveValue(socket, header)) return false;
    const uint64_t tape_bytes = tape_.bytes().size();
    const uint32_t size = header.size_bytes;
    if (size > kLongestSliceBytes || size > tape_bytes || header.tape_offset > tape_bytes - size)
      return false;
    if (!header.writing) return SendAll(socket, tape_.bytes().subspan(header.tape_offset, size));
    const uint64_t at = written_bytes_.fetch_add(size) % (memory_.size() - kLongestSliceBytes);
    return ReceiveAll(socket, memory_.subspan(at, size)) && SendValue(socket, true);
  }

  const Tape& tape_;
  const std::span<std::byte> memory_;
  const net::Fd requests_{epoll_create1(EPOLL_CLOEXEC)};
  std::vector<net::Fd> connections_;  // The server lasts one run, so it keeps them all.
  std::atomic<int> waiting_ = 0;
  std::atomic<uint64_t> written_bytes_ = 0;
};

// For connecting ahead: another part may be slower to start its server.
net::Fd ConnectOnceUp(const std::string& server) {
  auto connection = Connect(server);
  for (int tries = 0; !connection.ok() && tries < 600; ++tries) {
    std::this_thread::sleep_for(100ms);
    connection = Connect(server);
  }
  return std::move(connection).value();
}

class ReferenceStore : public Store {
 public:
  ReferenceStore(const Tape& tape, const std::vector<std::string>& servers, int replicas,
                 uint32_t slice_bytes, uint32_t here)
      : tape_(tape),
        servers_(servers),
        replicas_(replicas),
        slice_bytes_(slice_bytes),
        here_(here),
        idle_(servers.size()),
        lanes_(kStreams) {
    for (int lane = 0; lane < kStreams; ++lane) {
      for (size_t server = 0; server < servers.size() && servers.size() <= kMostConnectedAhead; ++server) {
        idle_[server].push_back(ConnectOnceUp(servers[server]));
      }
    }
  }

  void Restore(Restoring call) override {
    std::vector<Lanes::Job> jobs;
    for (size_t i = 0; i < call.ideal; ++i) AddSlices(call.ids[i], 0, call.buffers[i], jobs);
    const StopReason stop = call.ideal == call.ids.size() ? StopReason::kNone : StopReason::kMiss;
    lanes_.Run(Lanes::kUrgent, std::move(jobs), [call = std::move(call), stop](bool moved) {
      call.done(moved ? call.ideal : 0, moved ? stop : StopReason::kUnavailable);
    });
  }

  void Publish(Publishing call) override {
    std::vector<Lanes::Job> jobs;
    for (size_t i = 0; i < call.ids.size(); ++i) {
      for (int replica = 0; replica < replicas_; ++replica)
        AddSlices(call.ids[i], replica, call.chunks[i], jobs);
    }
    lanes_.Run(Lanes::kPatient, std::move(jobs), [call = std::move(call)](bool moved) {
      call.done(std::vector(call.ids.size(), moved ? PutResult::kStored : PutResult::kRefused));
    });
  }

 private:
  // The streams share their connections. If each kept its own, 200 servers would have 320,000.
  net::Fd Borrow(size_t server) {
    if (const std::lock_guard lock(mutex_); !idle_[server].empty()) {
      net::Fd connection = std::move(idle_[server].front());
      idle_[server].pop_front();
      return connection;
    }
    // Of a thousand machines, one may well be gone. Any other can stand in for it.
    for (size_t i = 0; i < kMostStandIns; ++i) {
      if (auto made = Connect(servers_[(server + i) % servers_.size()]); made.ok()) return *std::move(made);
    }
    return net::Fd();
  }

  void GiveBack(size_t server, net::Fd connection) {
    const std::lock_guard lock(mutex_);
    if (connection.get() >= 0) idle_[server].push_back(std::move(connection));
  }

  static bool Move(int socket, uint64_t tape_offset, std::span<std::byte> into) {
    return SendValue(socket, Header{tape_offset, static_cast<uint32_t>(into.size()), false}) &&
           ReceiveAll(socket, into);
  }

  static bool Move(int socket, uint64_t tape_offset, std::span<const std::byte> from) {
    bool received = false;
    return SendValue(socket, Header{tape_offset, static_cast<uint32_t>(from.size()), true}) &&
           SendAll(socket, from) && ReceiveValue(socket, received);
  }

  // One chunk in N is on the client's own server. For the rest each stream of each client has another
  // server, as if every chunk had been spread for free; but never its own, which would take all the slices.
  size_t ServerFor(uint64_t id, int lane) const {
    const size_t count = servers_.size();
    if (id % count == here_) return here_;
    return (here_ + 1 + (id / count + lane) % (count - 1)) % count;
  }

  template <typename Byte>
  void AddSlices(uint64_t id, int replica, std::span<Byte> chunk, std::vector<Lanes::Job>& jobs) {
    for (size_t at = 0; at < chunk.size(); at += slice_bytes_) {
      const auto slice = chunk.subspan(at, std::min<size_t>(slice_bytes_, chunk.size() - at));
      jobs.push_back([this, copy = id + replica, slice, offset = tape_.OffsetOf(id) + at](int lane) {
        const size_t server = ServerFor(copy, lane);
        net::Fd connection = Borrow(server);
        const bool moved = Move(connection.get(), offset, slice);
        if (moved) GiveBack(server, std::move(connection));
        return moved;
      });
    }
  }

  const Tape& tape_;
  const std::vector<std::string> servers_;
  const int replicas_;
  const uint32_t slice_bytes_;
  const uint32_t here_;
  std::mutex mutex_;
  std::vector<std::deque<net::Fd>> idle_;  // By server.
  Lanes lanes_;
};

absl::Status AddListener(const std::string& address, const Fleet* fleet, int server,
                         std::vector<net::Fd>& listeners) {
  const auto listen = [&]() -> absl::Status {
    auto listener = net::Listen(address);
    KVTARN_TRY(listener.status());
    listeners.push_back(*std::move(listener));
    return absl::OkStatus();
  };
  return fleet != nullptr ? fleet->Within(server, listen) : listen();
}

}  // namespace

absl::StatusOr<Reference> Reference::Start(const Tape& tape, int servers, uint64_t memory_bytes,
                                           const Fleet* fleet) {
  Reference reference;
  std::vector<net::Fd> listeners;
  for (int i = 0; i < servers; ++i) {
    const std::string host = fleet != nullptr ? Fleet::Host(i) : "127.0.0.1";
    KVTARN_TRY(AddListener(host + ":0", fleet, i, listeners));
    reference.addresses_.push_back(absl::StrCat(host, ":", net::LocalPort(listeners.back())));
  }
  KVTARN_TRY(reference.Serve(tape, listeners, memory_bytes));
  return reference;
}

absl::StatusOr<Reference> Reference::StartOneOf(const Tape& tape, std::vector<std::string> addresses,
                                                size_t here, uint64_t memory_bytes, const Fleet* fleet) {
  std::vector<net::Fd> listeners;
  const int servers = fleet != nullptr ? fleet->size() : 1;
  for (int i = 0; i < servers; ++i) {
    const std::string& address = addresses[here + i * addresses.size() / servers];
    KVTARN_TRY(AddListener(absl::StrCat("0.0.0.0:", net::ParseAddress(address)->port), fleet, i, listeners));
  }
  Reference reference;
  reference.addresses_ = std::move(addresses);
  reference.first_ = here;
  KVTARN_TRY(reference.Serve(tape, listeners, memory_bytes));
  return reference;
}

absl::Status Reference::Serve(const Tape& tape, const std::vector<net::Fd>& listeners,
                              uint64_t memory_bytes) {
  net::RaiseFileLimit();
  crew_ =
      std::make_unique<Crew>(static_cast<int>(listeners.size()), [&](const Member& member) -> std::string {
        setsid();  // As a pool's servers do: the scheduler may share the cores out by session.
        const Prefaulted memory(memory_bytes + kLongestSliceBytes + 1);
        member.AwaitStart();
        ReferenceServer(tape, memory.bytes()).Run(listeners[member.index()]);
      });
  KVTARN_TRY(crew_->AwaitReady(5min));
  crew_->Start(Instant());
  return absl::OkStatus();
}

StoreOpener Reference::Opener(int replicas, double link_gbit_per_s) const {
  const double fitting_bytes =
      link_gbit_per_s > 0 ? link_gbit_per_s * 1e9 / 8 * kSliceSeconds : kLongestSliceBytes;
  const auto slice_bytes =
      static_cast<uint32_t>(std::clamp<double>(fitting_bytes, kShortestSliceBytes, kLongestSliceBytes));
  return
      [servers = addresses_, replicas, slice_bytes](const Tape& tape, std::span<std::byte>, uint32_t server) {
        return std::make_unique<ReferenceStore>(tape, servers, replicas, slice_bytes, server);
      };
}

std::vector<Server> Reference::servers() const {
  std::vector<Server> servers;
  for (int i = 0; i < crew_->size(); ++i)
    servers.push_back({absl::StrCat("sockets-", i), "node", crew_->pid(i), first_ + i});
  return servers;
}

}  // namespace kvtarn::bench
