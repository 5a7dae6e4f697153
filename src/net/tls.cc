#include "net/tls.h"

#include <absl/strings/str_cat.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>
#include <sys/socket.h>

#include <utility>

#include "base/check.h"
#include "base/files.h"
#include "base/memory_reserve.h"
#include "base/openssl_use.h"
#include "net/wide_gcm.h"

namespace kvtarn::net {
namespace {

// A record holds 16 KiB, and a system call for each would cost more than the cipher.
constexpr size_t kSendBytes = 256 << 10;
constexpr size_t kReceiveBytes = 64 << 10;

// A KeyUpdate is 27 bytes that cost the receiver tens of microseconds, and OpenSSL takes any number of them
// within one read. An honest peer needs one for every hundred gigabytes, so it may send one for each of
// these.
constexpr uint64_t kBytesPerKeyUpdate = 1 << 20;
// AES-GCM is safe for about 360 GiB under one key (RFC 8446, section 5.5).
constexpr uint64_t kBytesPerKey = 1 << 30;

absl::Status Unusable(const std::string& path) {
  const unsigned long error = ERR_peek_error();
  const char* reason =
      ERR_SYSTEM_ERROR(error) ? std::strerror(ERR_GET_REASON(error)) : ERR_reason_error_string(error);
  ERR_clear_error();
  return absl::InvalidArgumentError(
      absl::StrCat("cannot use ", path, ": ", reason ? reason : "it is not PEM"));
}

// Returns whether the text is sound, and has a certificate.
bool Trust(const std::string& pem, SSL_CTX* context) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> text(
      BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())), BIO_free);
  STACK_OF(X509_INFO)* entries = PEM_X509_INFO_read_bio(text.get(), nullptr, nullptr, const_cast<char*>(""));
  bool any = false;
  for (int i = 0; i < sk_X509_INFO_num(entries); ++i) {
    X509* certificate = sk_X509_INFO_value(entries, i)->x509;
    // It decodes the extensions at their first use, and for good. Later there may be no memory for that.
    if (certificate != nullptr) X509_check_purpose(certificate, -1, 0);
    any |= certificate != nullptr && X509_STORE_add_cert(SSL_CTX_get_cert_store(context), certificate) == 1;
  }
  sk_X509_INFO_pop_free(entries, X509_INFO_free);
  return any;
}

// OpenSSL calls a certificate weak or forged if it had no memory to check it, and the caller would be
// Rejected.
int BlameMemory(int verified, X509_STORE_CTX* check) {
  if (verified == 0 && errno == ENOMEM) X509_STORE_CTX_set_error(check, X509_V_ERR_OUT_OF_MEM);
  return verified;
}

// Lent to whichever session is sending, since idle connections are many.
[[gnu::noinline]] std::string& SpareRecords() {
  thread_local std::string spare = (MakeRoomForThreadLocals(), std::string());
  return spare;
}

}  // namespace

absl::StatusOr<TlsContext> LoadTls(const std::string& dir, TlsSide side) {
  // A client's file may hang, and a fork must not wait for that.
  const std::string authority = dir + kAuthorityFile;
  const absl::StatusOr<std::string> pem = side == TlsSide::kCaller ? ReadFile(authority) : std::string();
  if (!pem.ok()) return pem.status();
  const OpenSslUse use;
  const TlsContext owner(
      WithMemory([] { return SSL_CTX_new_ex(LibraryWithWideGcm(), kPreferWideGcm, TLS_method()); }),
      [](SSL_CTX* unused) {
        const OpenSslUse last_use;
        SSL_CTX_free(unused);
      });
  SSL_CTX* context = owner.get();
  KVTARN_CHECK(context != nullptr);
  SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(context,
                           "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256");
  SSL_CTX_set_options(context, SSL_OP_CIPHER_SERVER_PREFERENCE);  // The first costs a server the least.
  // The caller picks among these, and others that OpenSSL knows cost the server far more.
  KVTARN_CHECK(WithMemory([&] { return SSL_CTX_set1_groups_list(context, "X25519:P-256") == 1; }));
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_read_ahead(context, 1);
  SSL_CTX_set_default_read_buffer_len(context, kReceiveBytes);
  SSL_CTX_set_default_passwd_cb(context, [](char*, int, int, void*) { return 0; });  // Never prompts.

  if (side == TlsSide::kCaller) {
    if (!Trust(*pem, context)) return Unusable(authority);
    X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(context), X509_V_FLAG_PARTIAL_CHAIN);
    SSL_CTX_set_verify(context, SSL_VERIFY_PEER, BlameMemory);
    return owner;
  }
  const std::string certificate = dir + kCertificateFile;
  const std::string key = dir + kKeyFile;
  if (SSL_CTX_use_certificate_chain_file(context, certificate.c_str()) != 1) return Unusable(certificate);
  if (SSL_CTX_use_PrivateKey_file(context, key.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context) != 1) {
    return Unusable(key);
  }
  return owner;
}

// OpenSSL reads the socket, but writes only to `records_`. So no call of its ever has to wait for room, and
// none raises SIGPIPE.
BIO_METHOD* TlsSession::SocketMethod() {
  BIO_METHOD* method =
      WithMemory([] { return BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "kvtarn"); });
  KVTARN_CHECK(method != nullptr);
  BIO_meth_set_write(method, [](BIO* bio, const char* bytes, int size) {
    static_cast<TlsSession*>(BIO_get_data(bio))->records_.append(bytes, size);
    return size;
  });
  BIO_meth_set_read(method, [](BIO* bio, char* into, int size) {
    TlsSession& session = *static_cast<TlsSession*>(BIO_get_data(bio));
    const ssize_t got = recv(session.socket_, into, size, MSG_DONTWAIT);
    session.would_block_ = got < 0 && errno == EAGAIN;
    session.would_block_ ? BIO_set_retry_read(bio) : BIO_clear_retry_flags(bio);
    return static_cast<int>(got);
  });
  BIO_meth_set_ctrl(method, [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH; });
  return method;
}

void TlsSession::LimitKeyUpdates(int sent, int, int type, const void* bytes, size_t size, SSL* ssl,
                                 void* self) {
  if (sent || type != SSL3_RT_HANDSHAKE || size == 0) return;
  if (*static_cast<const uint8_t*>(bytes) != SSL3_MT_KEY_UPDATE) return;
  TlsSession& session = *static_cast<TlsSession*>(self);
  if (session.key_updates_++ <= session.received_bytes_ / kBytesPerKeyUpdate) return;
  session.failed_ = true;
  SSL_set_shutdown(ssl, SSL_RECEIVED_SHUTDOWN);  // Ends the read, whatever OpenSSL still has buffered.
}

TlsSession::TlsSession(const TlsContext& context, int socket, const std::string& host) : socket_(socket) {
  const OpenSslUse use;
  ssl_ = WithMemory([&] { return SSL_new(context.get()); });
  static const BIO_METHOD* const kMethod = SocketMethod();
  BIO* bio = WithMemory([] { return BIO_new(kMethod); });
  KVTARN_CHECK(ssl_ != nullptr && bio != nullptr);
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_, bio, bio);
  SSL_set_msg_callback(ssl_, LimitKeyUpdates);
  SSL_set_msg_callback_arg(ssl_, this);
  if (host.empty()) {
    SSL_set_accept_state(ssl_);
    return;
  }
  SSL_set_connect_state(ssl_);
  SSL_set_hostflags(ssl_, X509_CHECK_FLAG_NEVER_CHECK_SUBJECT);
  failed_ = SSL_set1_host(ssl_, host.c_str()) != 1;  // It takes an IP address too.
}

TlsSession::~TlsSession() {
  const OpenSslUse use;
  SSL_free(ssl_);
}

absl::StatusOr<TlsSession::Progress> TlsSession::Handshake() {
  const OpenSslUse use;
  would_block_ = false;
  errno = 0;
  if (failed_ || (SSL_do_handshake(ssl_) != 1 && !would_block_)) return HandshakeFailure();
  const int flushed = Flush();
  if (flushed == -EAGAIN) return Progress::kMustWrite;
  if (flushed != 0) return HandshakeFailure();
  return SSL_is_init_finished(ssl_) ? Progress::kDone : Progress::kMustRead;
}

absl::Status TlsSession::HandshakeFailure() {
  const int reason = ERR_GET_REASON(ERR_peek_error());
  ERR_clear_error();
  failed_ = true;
  if (reason == SSL_R_WRONG_VERSION_NUMBER) return absl::InvalidArgumentError("the peer does not speak TLS");
  Flush();  // The alert.
  const long verdict = SSL_get_verify_result(ssl_);
  if (verdict == X509_V_OK || verdict == X509_V_ERR_OUT_OF_MEM)
    return absl::UnavailableError("the TLS handshake failed");
  return absl::PermissionDeniedError(
      absl::StrCat("its certificate is not trusted: ", X509_verify_cert_error_string(verdict)));
}

ssize_t TlsSession::Encrypt(std::span<const std::span<const std::byte>> pieces) {
  if (failed_) return -EPIPE;
  if (const int flushed = records_.size() >= kSendBytes ? Flush() : 0; flushed != 0) return flushed;
  if (records_.empty()) records_.swap(SpareRecords());
  // It is refused only during a handshake or a partial write, and is then tried again.
  if (bytes_under_key_ >= kBytesPerKey && SSL_key_update(ssl_, SSL_KEY_UPDATE_NOT_REQUESTED) == 1)
    bytes_under_key_ = 0;
  ssize_t taken = 0;
  for (const std::span<const std::byte> piece : pieces) {
    const int size = static_cast<int>(std::min(piece.size(), kSendBytes - records_.size()));
    if (size > 0 && SSL_write(ssl_, piece.data(), size) != size) {
      ERR_clear_error();
      failed_ = true;
      return -EPIPE;
    }
    taken += size;
    bytes_under_key_ += size;
    if (records_.size() >= kSendBytes) break;
  }
  return taken;
}

ssize_t TlsSession::Send(std::span<const std::span<const std::byte>> pieces) {
  if (failed_) return -EPIPE;
  if (plain_bytes_ == 0) {
    const ssize_t taken = Encrypt(pieces);
    if (taken < 0) return taken;
    plain_bytes_ = taken;
  }
  const int flushed = Flush();
  return flushed != 0 ? flushed : static_cast<ssize_t>(std::exchange(plain_bytes_, 0));
}

int TlsSession::Flush() {
  while (sent_bytes_ < records_.size()) {
    const ssize_t sent = send(socket_, records_.data() + sent_bytes_, records_.size() - sent_bytes_,
                              MSG_NOSIGNAL | MSG_DONTWAIT);
    if (sent < 0) return -errno;
    sent_bytes_ += sent;
  }
  sent_bytes_ = 0;
  std::string emptied;
  emptied.swap(records_);
  emptied.clear();
  if (emptied.capacity() > SpareRecords().capacity()) emptied.swap(SpareRecords());
  return 0;
}

ssize_t TlsSession::Receive(std::span<std::byte> into) {
  size_t filled = 0;
  would_block_ = false;
  while (filled < into.size() && !failed_ && !would_block_) {
    size_t got = 0;
    if (SSL_read_ex(ssl_, into.data() + filled, into.size() - filled, &got) == 1) {
      filled += got;
      received_bytes_ += got;
    } else if (!would_block_) {
      ERR_clear_error();
      failed_ = true;
    }
  }
  return filled > 0 ? static_cast<ssize_t>(filled) : failed_ ? -ECONNRESET : -EAGAIN;
}

std::string TlsSession::Binding() const {
  constexpr std::string_view kLabel = "EXPORTER-Channel-Binding";  // RFC 9266.
  std::string binding(32, '\0');
  const OpenSslUse use;
  KVTARN_CHECK(WithMemory([&] {
    return SSL_export_keying_material(ssl_, reinterpret_cast<unsigned char*>(binding.data()), binding.size(),
                                      kLabel.data(), kLabel.size(), nullptr, 0, 0) == 1;
  }));
  return binding;
}

}  // namespace kvtarn::net
