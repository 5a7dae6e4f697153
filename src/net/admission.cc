#include "net/admission.h"

#include <sys/resource.h>
#include <asio/post.hpp>
#include <asio/strand.hpp>

#include <array>
#include <map>
#include <thread>

#include "base/log.h"
#include "net/accept.h"
#include "net/clock.h"
#include "net/seats.h"

namespace kvtarn::net {
namespace {

constexpr Duration kSweepInterval = 500ms;
// On a congested network every caller tries every detour. Those of the pool's token are seated as if they had
// a narrow one, so that they give way to the callers that are here for this server, such as its nodes.
constexpr char kDetours[] = "detours";
// Two sockets, and two more descriptors while the second is being connected (connect_race.h).
constexpr size_t kDescriptorsOfADetour = 4;

// It can be changed while the process runs.
size_t MostDescriptors() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

// Strangers get a bounded share of the process's memory and of its descriptors.
size_t MostHandshakes(size_t descriptors) { return std::clamp<size_t>(descriptors / 4, 1, 4096); }

// What is left is for the server's own connections and files, its token file among them.
size_t RoomForCallers(size_t descriptors) {
  return descriptors - MostHandshakes(descriptors) - std::min<size_t>(descriptors / 4, 1024);
}

const std::shared_ptr<Seats>& ProcessSeats() {
  static const auto* const seats = new std::shared_ptr(std::make_shared<Seats>());
  return *seats;
}

}  // namespace

std::shared_ptr<void> SeatLocalCaller(const std::string& token, std::function<void()> hang_up) {
  return ProcessSeats()->Take(std::move(hang_up), "local " + token, RoomForCallers(MostDescriptors()));
}

// They take at most half of what is left for the server's own.
size_t MostLocalStrangers() { return std::clamp<size_t>(MostDescriptors() / 32, 1, 256); }

class Admission::Impl {
 public:
  Impl(Fd listener, Identity identity, asio::io_context& destination, Admitted admitted)
      : identity_(std::move(identity)), destination_(destination), admitted_(std::move(admitted)) {
    Spawn(io_, AcceptLoop(io_, std::move(listener), std::bind_front(&Impl::Accept, this)));
    for (std::jthread& thread : threads_) {
      thread = std::jthread([this] {
        pthread_setname_np(pthread_self(), "kvtarn-admit");
        io_.run();
      });
    }
  }
  ~Impl() { io_.stop(); }

 private:
  struct Handshake {
    std::shared_ptr<Stream> stream;
    Instant due;
  };
  // One IP address, for as long as it has a handshake in progress.
  struct Source {
    asio::strand<asio::io_context::executor_type> strand;
    std::map<uint64_t, Handshake> handshakes;  // The oldest first.
  };

  void Accept(Fd socket) {
    const std::string host = PeerHost(socket);
    const auto stream = std::make_shared<Stream>(io_, std::move(socket));
    const std::lock_guard lock(mutex_);
    Source& source = sources_.try_emplace(host, asio::make_strand(io_)).first->second;
    source.handshakes[++last_id_] = {stream, Now() + kHandshakeTimeout};
    if (!std::exchange(sweeping_, true)) asio::post(io_, [this] { Spawn(io_, SweepWhileNeeded()); });
    // If it is this one that goes, its descriptor is closed here and now. Left to a strand that is busy, such
    // descriptors would pile up for as long as connections kept coming.
    if (++in_progress_ > MostHandshakes(MostDescriptors()) && DropOne() == last_id_) return;
    // Posted, because Spawn might begin it on the spot, under the mutex.
    asio::post(source.strand, [this, strand = source.strand, host, id = last_id_, stream] {
      Spawn(strand, Greet(host, id, stream));
    });
  }

  // The source with the most pays. It loses its newest, on which no work has been spent, so that a whole
  // fleet which connects at once gets in by turns. Returns that one's id.
  uint64_t DropOne() {
    const auto fullest = std::ranges::max_element(
        sources_, {}, [](const auto& entry) { return entry.second.handshakes.size(); });
    KVTARN_LOG(kWarn, "too many handshakes at once; hanging up on one", {"from", fullest->first});
    const auto [id, handshake] = *fullest->second.handshakes.rbegin();
    handshake.stream->Abort();
    Forget(fullest->first, id);
    return id;
  }

  // Under the mutex.
  void Forget(const std::string& host, uint64_t id) {
    const auto source = sources_.find(host);
    if (source == sources_.end()) return;
    in_progress_ -= source->second.handshakes.erase(id);
    if (source->second.handshakes.empty()) sources_.erase(source);
  }

  Task<void> Greet(std::string host, uint64_t id, std::shared_ptr<Stream> stream) {
    wire::Hello hello;
    const std::optional<Rights> rights = co_await Admit(*stream, identity_, listening_since_, hello);
    {
      const std::lock_guard lock(mutex_);
      Forget(host, id);
    }
    if (!rights) co_return;
    const bool detour = !hello.forward_to().empty();
    const size_t descriptors = detour ? kDescriptorsOfADetour : 1;
    const std::string holder = !rights->unlimited() ? rights->Token() : detour ? kDetours : "";
    Seats::Seated seated =
        seats_->Take(std::move(stream), holder, descriptors, RoomForCallers(MostDescriptors()),
                     /*replaceable=*/!identity_.token_file.empty());
    if (!seated.stream) co_return;
    seated.stream->MoveTo(destination_);
    asio::post(destination_, std::bind_front(admitted_, Caller{std::move(seated.stream), std::move(hello),
                                                               *rights, seated.buffered}));
  }

  Task<void> SweepWhileNeeded() {
    while (true) {
      co_await Sleep(kSweepInterval);
      const Instant now = Now();
      const std::lock_guard lock(mutex_);
      sweeping_ = !sources_.empty();
      if (!sweeping_) co_return;
      for (const auto& [host, source] : sources_) {
        for (const auto& [id, handshake] : source.handshakes) {
          if (now >= handshake.due) handshake.stream->Abort();
        }
      }
    }
  }

  const Identity identity_;
  const Instant listening_since_ = Now();
  asio::io_context& destination_;
  const Admitted admitted_;
  const std::shared_ptr<Seats> seats_ = ProcessSeats();
  asio::io_context io_;
  std::mutex mutex_;
  std::map<std::string, Source> sources_;
  size_t in_progress_ = 0;
  uint64_t last_id_ = 0;
  bool sweeping_ = false;
  std::array<std::jthread, 2> threads_;
};

Admission::Admission(Fd listener, Identity identity, asio::io_context& destination, Admitted admitted)
    : impl_(std::make_unique<Impl>(std::move(listener), std::move(identity), destination,
                                   std::move(admitted))) {}

Admission::~Admission() = default;

}  // namespace kvtarn::net
