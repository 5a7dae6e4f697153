// Packs bfloat16 state without loss, and unpacks it (pack/format.h, docs/packing.md).
//
// Both go by parts of about a MiB of raw bytes. The parts of one object may be done in any order, and on
// several threads at once. Making a Packer or an Unpacker, and finishing an Unpacker, takes microseconds.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>

#include "base/checksum.h"
#include "base/pieces.h"
#include "pack/format.h"

namespace kvtarn::pack {

// Whether it is worth trying to pack these bytes: they have a Geometry, no more channels than a model could,
// and a few of them look like state. It reads a few cache lines.
bool LooksLikeState(const Layout& layout, const ConstPieces& raw);

class Packer {
 public:
  // Only for bytes that have a Geometry, as those do that look like state. `stored` has their PackedBytes,
  // and may hold anything. If `raw` changes meanwhile, the header still sums just what was packed.
  Packer(const Layout& layout, const ConstPieces& raw, std::span<std::byte> stored);
  Packer(Packer&&) noexcept;
  Packer& operator=(Packer&&) noexcept;
  ~Packer();

  uint32_t part_count() const;
  void PackPart(uint32_t part);

  // After every part. If the state fitted, all of `stored` is now written, and this is its header. If not,
  // store the raw bytes. It copies a thirtieth of the raw size.
  std::optional<Header> Finish();

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

// A private copy of the first kHeaderBytes, whatever they are. Nothing if there are fewer.
std::optional<Header> ReadHeader(std::span<const std::byte> stored);

// `stored` may hold anything, and may change at any time. That gives a failure, and no access outside the two
// buffers. Success means that `raw` got the bytes which the header sums. Whether that header is the wanted
// object's is for the caller to check.
class Unpacker {
 public:
  // Nothing, unless the header is of this version and agrees with both sizes. The one in `stored` is not
  // read.
  static std::optional<Unpacker> Open(const Header& header, std::span<const std::byte> stored,
                                      const Pieces& raw);
  Unpacker(Unpacker&&) noexcept;
  Unpacker& operator=(Unpacker&&) noexcept;
  ~Unpacker();

  uint32_t part_count() const;
  // Writes past the cache, and sums what it writes. It never reads `raw`.
  void UnpackPart(uint32_t part);

  // After every part: whether the raw bytes are right.
  bool Finish() const;

 private:
  class Impl;
  explicit Unpacker(std::unique_ptr<Impl> impl);

  std::unique_ptr<Impl> impl_;
};

// All parts, on the calling thread. Each gives the header, or nothing if it failed.
std::optional<Header> Pack(const Layout& layout, const ConstPieces& raw, std::span<std::byte> stored);
std::optional<Header> Unpack(std::span<const std::byte> stored, const Pieces& raw);

}  // namespace kvtarn::pack
