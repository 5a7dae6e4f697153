// What a node may make of a memory image, going by its table. memory_image.h has the reasons.
#pragma once

#include <filesystem>

#include "base/ids.h"
#include "base/time.h"
#include "node/shell/memory/image_key.h"

namespace kvtarn::node {

class ImageTable;

inline constexpr char kImagePartPrefix[] = "part-";
// Checking a signature takes a pass over the table.
inline constexpr int kMostSignatures = 8;

// A narrow token may be put in a running node's file by mistake.
inline bool MaySignImages(std::string_view token) { return Credential::Parse(token).scope.empty(); }

// The node whose image it is.
struct ImageOwner {
  std::string name;
  std::vector<std::string> tokens;  // With none, it signs nothing and demands no signature.
  uint64_t born = 0;                // When its process started, in the kernel's ticks since the boot.
};

struct ImageVerdict {
  enum Kind {
    kUsable,
    kUsableInItsPool,  // This node lacks a token that has signed it, and so could not write it again.
    kRefused,          // A start with other tokens or permissions might use it.
    kAnotherNodes,
    kWorthless,  // No start ever could.
  };

  bool can_be_loaded() const { return kind <= kUsableInItsPool; }

  Kind kind = kWorthless;
  std::string why = {};  // It is not usable.
  PoolId pool{};
  Instant expires{};
  Instant last_used{};               // As in KeptMemory.
  std::optional<ImageKey> key = {};  // If one of the node's tokens has signed it.
  int signature = 0;                 // Which has that key.
  bool unproven = false;             // As in KeptMemory.
  bool of_earlier_format = false;    // Its release could not read it once this one has written it again.
};

// For ImageTable::origin, once the parts have been written.
std::string ImageOrigin(const std::string& node, const std::filesystem::path& folder);
// `text` is `table` as it was written, with its rows. `is_private` says that no other user can write the
// image's files. One that is `pinned` (memory_image.h) was in its place, and had not expired, at that time.
ImageVerdict JudgeImage(const ImageTable& table, std::string_view text, const std::filesystem::path& folder,
                        bool is_private, const ImageOwner& owner, bool pinned = false);

}  // namespace kvtarn::node
