// Proves that a memory image was written by a holder of the pool's token.
//
// Each image has a random key. That tags each replica's bytes, since anybody can make other bytes with the
// same checksum. The table lists the tags, and is signed together with the key under each of the node's
// tokens. So a successor needs any one of them, and a token can be replaced across a restart.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/pieces.h"
#include "base/token.h"

namespace kvtarn::node {

class ImageKey {
 public:
  static ImageKey Random() { return ImageKey(RandomSecret()); }
  // The key, if `signature` was made for this table under this token.
  static std::optional<ImageKey> Verify(std::string_view token, std::string_view table,
                                        std::string_view signature);

  // It carries the key too, for holders of the token alone.
  std::string Sign(std::string_view token, std::string_view table) const;
  // Of the bytes of the table's replica with this index. Thread-safe.
  std::string Tag(uint64_t index, const ConstPieces& bytes) const;

 private:
  explicit ImageKey(std::string secret) : secret_(std::move(secret)) {}

  std::string secret_;
};

}  // namespace kvtarn::node
