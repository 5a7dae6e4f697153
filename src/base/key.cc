#include "base/key.h"

#include <absl/strings/str_format.h>
#include <openssl/evp.h>

#include <array>
#include <bit>
#include <cstring>

#include "base/check.h"
#include "base/memory_reserve.h"
#include "base/openssl_use.h"
#include "kvtarn/keys.h"

namespace kvtarn {
namespace {

static_assert(std::endian::native == std::endian::little, "digests are read as little-endian words");

// A grouped key begins with this mark and then its tag. The mark was drawn at random, so no plain key has it.
// Stored objects depend on both values, and on kShardBits (docs/formats.md).
constexpr std::string_view kGroupMark = "\xf9\x3c\xa1\x5e\x87\xd2\x0b\x64\xee\x19\xb7\x42\xc8\x7d\x95\x2a";
constexpr size_t kTagBytes = sizeof(uint64_t);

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
  const NamespaceId id = HashNamespace(name_space);
  auto words = Sha256(name_space, key);
  const bool grouped = key.starts_with(kGroupMark) && key.size() >= kGroupMark.size() + kTagBytes;
  if (grouped) {
    uint64_t tag = 0;
    std::memcpy(&tag, &key[kGroupMark.size()], kTagBytes);
    words[0] = (words[0] & ~kShardBits) | ((tag ^ Raw(id)) & kShardBits);
  }
  return {.key = {id, words[0], words[1]}, .binding = {words[2], words[3]}, .grouped = grouped};
}

std::vector<std::string> GroupKeys(std::span<const std::string> keys) {
  std::vector<std::string> grouped;
  grouped.reserve(keys.size());
  std::string head;
  for (size_t chunk = 0; chunk < keys.size(); ++chunk) {
    if (FirstOfKeyGroup(chunk) == chunk) {
      const uint64_t tag = Sha256("", keys[chunk])[0];
      head.assign(kGroupMark).append(reinterpret_cast<const char*>(&tag), kTagBytes);
    }
    grouped.push_back(head + keys[chunk]);
  }
  return grouped;
}

std::string ToString(const Key& key) { return absl::StrFormat("%016x%016x", key.high, key.low); }

}  // namespace kvtarn
