// Where a table files a key. A client can send any bits as its key's digest, so a table that went by those
// bits, or left out the namespace, would let it pile all its keys into one place.
#pragma once

#include <array>

#include "base/key.h"
#include "base/random.h"

namespace kvtarn {

class KeyHasher {
 public:
  // No client may be able to tell the secret.
  explicit KeyHasher(uint64_t secret) {
    Random random(~secret);
    for (uint64_t& word : words_) word = random.Next();
  }

  uint64_t operator()(const Key& key) const {
    const uint64_t digest = Fold(key.high ^ words_[0], key.low ^ words_[1]);
    return Fold(digest ^ words_[2], Raw(key.name_space) ^ words_[3]);
  }

 private:
  static uint64_t Fold(uint64_t one, uint64_t other) {
    const __uint128_t product = __uint128_t{one} * other;
    return static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64);
  }

  std::array<uint64_t, 4> words_{};
};

}  // namespace kvtarn
