// TLS 1.3 on a non-blocking socket. Only Stream runs a session.
//
// A server proves its host name or address with a certificate. Callers have none: a token says who they are.
#pragma once

#include <absl/status/statusor.h>
#include <openssl/bio.h>
#include <sys/types.h>

#include <memory>
#include <span>
#include <string>

namespace kvtarn::net {

// The files of a TLS folder, named as in a Kubernetes secret. A caller needs only the first.
inline constexpr char kAuthorityFile[] = "/ca.crt";
inline constexpr char kCertificateFile[] = "/tls.crt";
inline constexpr char kKeyFile[] = "/tls.key";

enum class TlsSide { kCaller, kServer };

// What one side has read from the folder. Any thread may use it.
using TlsContext = std::shared_ptr<SSL_CTX>;

// The error is InvalidArgument, and names the file.
absl::StatusOr<TlsContext> LoadTls(const std::string& dir, TlsSide side);

class TlsSession {
 public:
  enum class Progress { kDone, kMustRead, kMustWrite };

  // A caller names the host that it dialled, and a server names none. The socket is borrowed.
  TlsSession(const TlsContext& context, int socket, const std::string& host);
  TlsSession(const TlsSession&) = delete;
  ~TlsSession();

  // Call until it is done. The error is InvalidArgument if the peer speaks something other than TLS,
  // PermissionDenied if its certificate will not do, and otherwise Unavailable.
  absl::StatusOr<Progress> Handshake();

  // Both return a count, or minus the error. After EAGAIN, Send must next be given the same leading bytes.
  ssize_t Send(std::span<const std::span<const std::byte>> pieces);
  ssize_t Receive(std::span<std::byte> into);

  // Send in two halves, for a caller that may not have the same bytes next time. The first takes some leading
  // bytes for good, and the second returns zero once they have all left.
  ssize_t Encrypt(std::span<const std::span<const std::byte>> pieces);
  int Flush();
  size_t unsent_bytes() const { return records_.size() - sent_bytes_; }

  // Known to the two ends of this session, and different in every other.
  std::string Binding() const;

 private:
  static BIO_METHOD* SocketMethod();
  static void LimitKeyUpdates(int sent, int version, int type, const void* bytes, size_t size, SSL* ssl,
                              void* self);
  absl::Status HandshakeFailure();

  SSL* ssl_;
  const int socket_;
  bool would_block_ = false;
  bool failed_ = false;
  uint64_t received_bytes_ = 0;
  uint64_t key_updates_ = 0;      // The peer's.
  uint64_t bytes_under_key_ = 0;  // Those sent.
  std::string records_;           // Encrypted, to leave in one system call.
  size_t sent_bytes_ = 0;
  size_t plain_bytes_ = 0;  // That they hold, and that Send reports once they have all left.
};

}  // namespace kvtarn::net
