// Proves that a memory image was written by a holder of the pool's token.
//
// An image has a random key for each token that signs it. That tags each replica's bytes, since anybody can
// make other bytes with the same checksum. The table lists the tags, and each token signs it together with
// its own key. So a successor needs any one of the tokens. Whoever has a key can make other bytes with the
// same tag, which is why no two tokens share one.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/pieces.h"
#include "base/token.h"

struct evp_mac_ctx_st;

namespace kvtarn::node {

class ImageKey {
 public:
  static constexpr int kTagBytes = 16;

  // Signs a table that comes in parts. The signature carries the key too, for holders of the token alone.
  class Signer {
   public:
    Signer(const ImageKey& key, std::string_view token, uint64_t table_bytes);

    void Add(std::string_view bytes);
    std::string Finish();

   private:
    std::string secret_;
    std::string token_;
    std::unique_ptr<evp_mac_ctx_st, void (*)(evp_mac_ctx_st*)> mac_;
  };

  static ImageKey Random() { return ImageKey(RandomSecret()); }
  // The key, if `signature` was made for this table under this token.
  static std::optional<ImageKey> Verify(std::string_view token, std::string_view table,
                                        std::string_view signature);

  // Of the bytes of the table's replica with this index. Thread-safe.
  std::string Tag(uint64_t index, const ConstPieces& bytes) const;

 private:
  explicit ImageKey(std::string secret) : secret_(std::move(secret)) {}

  std::string secret_;
};

}  // namespace kvtarn::node
