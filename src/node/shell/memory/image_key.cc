#include "node/shell/memory/image_key.h"

#include <absl/strings/str_cat.h>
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

// It comes to Mac(token, {"memory image", secret, table}), which would need the whole table, and copy it.
ImageKey::Signer::Signer(const ImageKey& key, std::string_view token, uint64_t table_bytes)
    : secret_(key.secret_), token_(token), mac_(nullptr, EVP_MAC_CTX_free) {
  const std::unique_ptr<EVP_MAC, decltype(&EVP_MAC_free)> hmac(EVP_MAC_fetch(nullptr, "HMAC", nullptr),
                                                               EVP_MAC_free);
  KVTARN_CHECK(hmac != nullptr);
  mac_.reset(EVP_MAC_CTX_new(hmac.get()));
  std::string digest = "SHA256";
  const std::array parameters = {OSSL_PARAM_construct_utf8_string("digest", digest.data(), 0),
                                 OSSL_PARAM_construct_end()};
  KVTARN_CHECK(mac_ &&
               EVP_MAC_init(mac_.get(), Unsigned(token_.data()), token_.size(), parameters.data()) == 1);
  Add(absl::StrCat("12:memory image", secret_.size(), ":", secret_, table_bytes, ":"));
}

void ImageKey::Signer::Add(std::string_view bytes) {
  KVTARN_CHECK(EVP_MAC_update(mac_.get(), Unsigned(bytes.data()), bytes.size()) == 1);
}

std::string ImageKey::Signer::Finish() {
  std::array<unsigned char, kSecretBytes> bytes{};
  size_t size = 0;
  KVTARN_CHECK(EVP_MAC_final(mac_.get(), bytes.data(), &size, bytes.size()) == 1);
  const std::string mac(bytes.begin(), bytes.end());
  return mac + Mask(token_, mac, secret_);
}

std::optional<ImageKey> ImageKey::Verify(std::string_view token, std::string_view table,
                                         std::string_view signature) {
  if (signature.size() != 2 * kSecretBytes) return std::nullopt;
  ImageKey key(Mask(token, signature.substr(0, kSecretBytes), signature.substr(kSecretBytes)));
  Signer signer(key, token, table.size());
  signer.Add(table);
  return SameSecret(signer.Finish(), signature) ? std::optional(key) : std::nullopt;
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
