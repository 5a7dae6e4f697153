#include "near/meeting.h"

#include <absl/strings/str_cat.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <asio/read.hpp>
#include <asio/redirect_error.hpp>
#include <asio/steady_timer.hpp>
#include <asio/use_awaitable.hpp>

#include "near/no_fork.h"
#include "net/handshake.h"

namespace kvtarn::near {
namespace {

constexpr size_t kSecretBytes = 32;
constexpr uint64_t kLongestScope = 16 << 10;

using Secret = std::array<char, kSecretBytes>;

// The scope follows it.
struct Hello {
  Secret nonce;
  Secret proof;
  uint64_t least_bytes;
  uint64_t scope_bytes;
};

Secret ToSecret(std::string_view text) {
  Secret secret{};
  text.copy(secret.data(), secret.size());
  return secret;
}
std::string_view View(const Secret& secret) { return {secret.data(), secret.size()}; }

auto Into(asio::error_code& error) { return asio::redirect_error(asio::use_awaitable, error); }

// The same in every process that has the file, and for no other file.
std::string IdentityOf(const net::Fd* file) {
  struct stat status {};
  if (file == nullptr || fstat(file->get(), &status) != 0) return "";
  return absl::StrCat(status.st_dev, ":", status.st_ino);
}

std::string Transcript(PoolId pool, const Secret& nodes_nonce, const Hello& hello, const net::Fd& letterbox) {
  return std::string(View(nodes_nonce)).append(View(hello.nonce)) +
         absl::StrCat(Raw(pool), " ", hello.least_bytes, " ", IdentityOf(&letterbox));
}
std::string ClientsProof(const Credential& credential, std::string_view transcript) {
  return Mac(credential.secret, {"near client", credential.scope, transcript});
}
std::string NodesProof(const Credential& credential, std::string_view transcript, const net::Fd* region) {
  return Mac(credential.secret, {"near node", transcript, IdentityOf(region)});
}

// Some bytes, with room for one descriptor.
struct Parcel {
  Parcel(void* data, size_t size) : body{data, size} {}

  iovec body;
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr header{.msg_iov = &body,
                .msg_iovlen = 1,
                .msg_control = control.data(),
                .msg_controllen = CMSG_LEN(sizeof(int))};
};

bool SendNow(int socket, std::string bytes, const net::Fd* file = nullptr) {
  Parcel parcel(bytes.data(), bytes.size());
  if (file != nullptr) {
    cmsghdr* rights = CMSG_FIRSTHDR(&parcel.header);
    *rights = {.cmsg_len = CMSG_LEN(sizeof(int)), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
    const int descriptor = file->get();
    std::memcpy(CMSG_DATA(rights), &descriptor, sizeof descriptor);
  } else {
    parcel.header.msg_controllen = 0;
  }
  return sendmsg(socket, &parcel.header, MSG_NOSIGNAL | MSG_DONTWAIT) == std::ssize(bytes);
}

// For what one SendNow has sent. `file` stays invalid if none came with it.
bool ReceiveNow(int socket, void* data, size_t size, net::Fd& file) {
  Parcel parcel(data, size);
  const NoFork no_fork;
  const ssize_t got = recvmsg(socket, &parcel.header, MSG_CMSG_CLOEXEC | MSG_DONTWAIT);
  const cmsghdr* rights = got > 0 ? CMSG_FIRSTHDR(&parcel.header) : nullptr;
  if (rights != nullptr && rights->cmsg_type == SCM_RIGHTS && rights->cmsg_len == CMSG_LEN(sizeof(int))) {
    int descriptor = -1;
    std::memcpy(&descriptor, CMSG_DATA(rights), sizeof descriptor);
    file = no_fork.Withhold(descriptor);
  }
  return got == static_cast<ssize_t>(size);
}

// Ends every wait on these sockets once a handshake has had its time, unless it is destroyed first.
class Deadline {
 public:
  explicit Deadline(std::vector<Local::socket*> sockets)
      : timer_(sockets.front()->get_executor(), net::kHandshakeTimeout),
        sockets_(std::make_shared<std::vector<Local::socket*>>(std::move(sockets))) {
    timer_.async_wait([watched = std::weak_ptr(sockets_)](const asio::error_code&) {
      const auto late = watched.lock();
      if (!late) return;
      for (Local::socket* socket : *late) shutdown(socket->native_handle(), SHUT_RDWR);
    });
  }

 private:
  asio::steady_timer timer_;
  std::shared_ptr<std::vector<Local::socket*>> sockets_;
};

std::array<net::Fd, 2> NewPair() {
  std::array pair{-1, -1};
  const NoFork no_fork;
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0, pair.data()) != 0)
    return {net::Fd(), net::Fd()};
  return {no_fork.Withhold(pair[0]), no_fork.Withhold(pair[1])};
}

net::Task<absl::StatusOr<Met>> Meet(net::Fd connection, PoolId pool, const Credential& credential,
                                    uint64_t least_bytes) {
  const auto executor = co_await asio::this_coro::executor;
  std::array<net::Fd, 2> pair = NewPair();
  net::Fd theirs = std::move(pair[1]);
  Local::socket socket = Adopt(executor, std::move(connection));
  Local::socket letterbox = Adopt(executor, std::move(pair[0]));
  if (!socket.is_open() || !letterbox.is_open())
    co_return absl::UnavailableError("there is no socket to be had");
  asio::error_code error;
  std::vector<Local::socket*> sockets(1, &socket);
  sockets.push_back(&letterbox);
  const Deadline deadline(sockets);

  Secret nodes_nonce{};
  co_await asio::async_read(socket, asio::buffer(nodes_nonce), Into(error));
  if (error) co_return absl::NotFoundError("this server's node does not answer");
  Hello hello{ToSecret(RandomSecret()), {}, least_bytes, credential.scope.size()};
  const std::string transcript = Transcript(pool, nodes_nonce, hello, theirs);
  hello.proof = ToSecret(ClientsProof(credential, transcript));
  SendNow(socket.native_handle(),
          std::string(reinterpret_cast<const char*>(&hello), sizeof hello) + credential.scope, &theirs);
  theirs = net::Fd();

  co_await letterbox.async_wait(Local::socket::wait_read, Into(error));
  Secret proof{};
  net::Fd region;
  if (!ReceiveNow(letterbox.native_handle(), proof.data(), proof.size(), region))
    co_return absl::UnavailableError("this server's node has not accepted the token");
  if (!SameSecret(View(proof), NodesProof(credential, transcript, region.get() >= 0 ? &region : nullptr)))
    co_return absl::PermissionDeniedError("what listens in the node's place does not know the pool's token");
  if (region.get() < 0) co_return absl::NotFoundError("this server's node has no region for this client");
  co_return Met{std::make_shared<Link>(std::move(socket)), std::move(region)};
}

}  // namespace

std::vector<std::string> MeetingPlaces(PoolId pool, std::string_view node_name) {
  const std::string name =
      absl::StrCat("kvtarn-near-", kNotesVersion, "-", absl::Hex(Raw(pool)),
                   node_name.empty()
                       ? ""
                       : absl::StrCat("-", absl::Hex(PayloadSum({std::as_bytes(std::span(node_name))}).low)));
  return {'\0' + name, "/run/kvtarn-links/" + name};
}

net::Task<absl::StatusOr<Met>> MeetNode(PoolId pool, std::string node_name, Credential credential,
                                        uint64_t least_bytes) {
  absl::StatusOr<Met> met = absl::NotFoundError("this server has no node");
  for (const std::string& place : MeetingPlaces(pool, node_name)) {
    net::Fd connection = Connect(place);
    if (connection.get() < 0) continue;
    met = co_await Meet(std::move(connection), pool, credential, least_bytes);
    if (met.ok() || absl::IsNotFound(met.status())) break;
  }
  co_return met;
}

bool Guest::Answer(const net::Fd* region) {
  const net::Fd to = std::move(letterbox);
  return SendNow(to.get(), NodesProof(credential, transcript, region), region) && region != nullptr;
}

net::Task<std::optional<Guest>> GreetCaller(Local::socket socket, PoolId pool,
                                            std::vector<std::string> pool_tokens) {
  const Deadline deadline(std::vector<Local::socket*>(1, &socket));
  const Secret nonce = ToSecret(RandomSecret());
  if (!SendNow(socket.native_handle(), std::string(View(nonce)))) co_return std::nullopt;
  asio::error_code error;
  co_await socket.async_wait(Local::socket::wait_read, Into(error));
  Hello hello{};
  Guest guest;
  if (!ReceiveNow(socket.native_handle(), &hello, sizeof hello, guest.letterbox) ||
      hello.scope_bytes > kLongestScope)
    co_return std::nullopt;
  std::string scope(hello.scope_bytes, '\0');
  co_await asio::async_read(socket, asio::buffer(scope), Into(error));
  int type = 0;
  socklen_t size = sizeof type;
  // Asking about any other kind of file could hang.
  if (error || getsockopt(guest.letterbox.get(), SOL_SOCKET, SO_TYPE, &type, &size) != 0)
    co_return std::nullopt;

  guest.transcript = Transcript(pool, nonce, hello, guest.letterbox);
  guest.least_bytes = hello.least_bytes;
  if (pool_tokens.empty() && scope.empty()) pool_tokens.emplace_back();
  for (const std::string& token : pool_tokens) {
    guest.credential = Credential::Derive(token, scope);
    if (!SameSecret(View(hello.proof), ClientsProof(guest.credential, guest.transcript))) continue;
    guest.pool_token = token;
    guest.link = std::make_shared<Link>(std::move(socket));
    co_return guest;
  }
  co_return std::nullopt;
}

}  // namespace kvtarn::near
