#include "node/shell/memory/image_key.h"

#include <openssl/evp.h>

#include <array>
#include <cstring>
#include <memory>

#include "base/check.h"

namespace kvtarn::node {
namespace {

// Of a key, and of an HMAC.
constexpr size_t kSecretBytes = 32;
constexpr size_t kNonceBytes = 12;

// Hides the key, or uncovers it. `mac` depends on the key, so no pad is used for two.
std::string Mask(std::string_view token, std::string_view mac, std::string_view secret) {
  std::string masked = Mac(token, {"memory image key", mac});
  for (size_t i = 0; i < kSecretBytes; ++i) masked[i] = static_cast<char>(masked[i] ^ secret[i]);
  return masked;
}

const unsigned char* Unsigned(const void* bytes) { return static_cast<const unsigned char*>(bytes); }

}  // namespace

std::string ImageKey::Sign(std::string_view token, std::string_view table) const {
  const std::string mac = Mac(token, {"memory image", secret_, table});
  return mac + Mask(token, mac, secret_);
}

std::optional<ImageKey> ImageKey::Verify(std::string_view token, std::string_view table,
                                         std::string_view signature) {
  if (signature.size() != 2 * kSecretBytes) return std::nullopt;
  ImageKey key(Mask(token, signature.substr(0, kSecretBytes), signature.substr(kSecretBytes)));
  return SameSecret(key.Sign(token, table), signature) ? std::optional(key) : std::nullopt;
}

// GMAC: AES-GCM with nothing to encrypt. It is several times as fast as an HMAC, and a node has 96 GB to tag.
std::string ImageKey::Tag(uint64_t index, const ConstPieces& bytes) const {
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> cipher(EVP_CIPHER_CTX_new(),
                                                                               EVP_CIPHER_CTX_free);
  std::array<unsigned char, kNonceBytes> nonce{};
  std::memcpy(nonce.data(), &index, sizeof index);
  bool sound = cipher != nullptr && EVP_EncryptInit_ex(cipher.get(), EVP_aes_256_gcm(), nullptr,
                                                       Unsigned(secret_.data()), nonce.data()) == 1;
  int written = 0;
  for (const auto piece : bytes) {
    sound = sound && EVP_EncryptUpdate(cipher.get(), nullptr, &written, Unsigned(piece.data()),
                                       static_cast<int>(piece.size())) == 1;
  }
  std::array<unsigned char, kTagBytes> tag{};
  sound = sound && EVP_EncryptFinal_ex(cipher.get(), tag.data(), &written) == 1 &&
          EVP_CIPHER_CTX_ctrl(cipher.get(), EVP_CTRL_GCM_GET_TAG, kTagBytes, tag.data()) == 1;
  KVTARN_CHECK(sound);
  return {tag.begin(), tag.end()};
}

}  // namespace kvtarn::node
