#include "base/key.h"

#include <absl/strings/str_format.h>
#include <openssl/evp.h>

#include <array>
#include <bit>

#include "base/check.h"
#include "base/memory_reserve.h"
#include "base/openssl_use.h"

namespace kvtarn {
namespace {

static_assert(std::endian::native == std::endian::little, "digests are read as little-endian words");

// Of the namespace's length as eight little-endian bytes, the namespace, and the key.
std::array<uint64_t, 4> Sha256(std::string_view name_space, std::string_view key) {
  const OpenSslUse use;
  // Fetched once: OpenSSL would otherwise take a global lock for every digest.
  static const EVP_MD* const kSha256 = WithMemory([] { return EVP_MD_fetch(nullptr, "SHA256", nullptr); });
  const uint64_t length = name_space.size();
  std::string input(reinterpret_cast<const char*>(&length), sizeof length);
  input.append(name_space).append(key);
  std::array<uint64_t, 4> words{};
  KVTARN_CHECK(use.UnlessExiting(WithMemory([&] {
    return EVP_Digest(input.data(), input.size(), reinterpret_cast<unsigned char*>(words.data()), nullptr,
                      kSha256, nullptr) == 1;
  })));
  return words;
}

}  // namespace

NamespaceId HashNamespace(std::string_view name_space) { return NamespaceId{Sha256(name_space, "")[0]}; }

HashedKey HashKey(std::string_view name_space, std::string_view key) {
  const auto words = Sha256(name_space, key);
  return {.key = {HashNamespace(name_space), words[0], words[1]}, .binding = {words[2], words[3]}};
}

std::string ToString(const Key& key) { return absl::StrFormat("%016x%016x", key.high, key.low); }

}  // namespace kvtarn
