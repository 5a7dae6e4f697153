#include "node/shell/memory/image_trust.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <cinttypes>
#include <map>

#include "base/files.h"
#include "base/probe.h"
#include "net/clock.h"
#include "node/shell/disk/folder.h"
#include "node/shell/memory/memory_image.pb.h"

namespace kvtarn::node {
namespace {

// The releases that numbered no format gave an image two minutes, in which no fleet stops and starts.
constexpr Duration kLongerIfUnnumbered = 1h;

std::string Boot() { return ReadFile("/proc/sys/kernel/random/boot_id").value_or(""); }

// Whether the file is the one of which this line of a Fingerprint was made. Its change time says nothing,
// since chown and chmod move that. An inode's number may be given out again, but only to a younger file.
bool IsSameFile(const std::filesystem::path& folder, const std::string& line) {
  uint64_t inode = 0;
  std::pair<int64_t, uint32_t> changed;
  struct statx file = {};
  if (std::sscanf(line.c_str(), "%*s inode=%" SCNu64 " bytes=%*s changed=%" SCNd64 ".%" SCNu32, &inode,
                  &changed.first, &changed.second) != 3 ||
      statx(AT_FDCWD, (folder / line.substr(0, line.find(' '))).c_str(), 0, STATX_INO | STATX_BTIME, &file) !=
          0)
    return false;
  const std::pair<int64_t, uint32_t> born(file.stx_btime.tv_sec, file.stx_btime.tv_nsec);
  return file.stx_ino == inode && ((file.stx_mask & STATX_BTIME) == 0 || born <= changed);
}

// `origin` is without its first line.
bool WasWrittenHere(const std::filesystem::path& folder, const std::string& origin) {
  const std::string boot = Boot();
  if (!origin.starts_with(boot)) return false;
  const std::vector<std::string> parts = absl::StrSplit(origin.substr(boot.size()), '\n', absl::SkipEmpty());
  return std::ranges::all_of(parts, [&](const std::string& line) { return IsSameFile(folder, line); });
}

// The keys of the signatures that these tokens have made, by their numbers. `text` is `table` as it was
// written.
std::map<int, ImageKey> Authenticate(const ImageTable& table, std::string_view text,
                                     const std::vector<std::string>& tokens) {
  ImageTable ending;
  *ending.mutable_signatures() = table.signatures();
  if (table.signatures_size() > kMostSignatures || !text.ends_with(ending.SerializeAsString())) return {};
  text.remove_suffix(ending.ByteSizeLong());
  std::map<int, ImageKey> keys;
  for (const std::string& token : tokens) {
    for (int i = 0; i < table.signatures_size() && MaySignImages(token); ++i) {
      if (keys.contains(i)) continue;
      if (std::optional<ImageKey> key = ImageKey::Verify(token, text, table.signatures(i)))
        keys.emplace(i, *std::move(key));
    }
  }
  return keys;
}

// The releases that numbered no format took a file's byte order mark for part of its first token.
std::vector<std::string> SignersOf(const ImageTable& table, const ImageOwner& owner) {
  std::vector<std::string> signers = owner.tokens;
  if (table.format() > 0) return signers;
  for (const std::string& token : owner.tokens) signers.push_back("\xef\xbb\xbf" + token);
  return signers;
}

// Whether an earlier release could have left it without the token's signature. Some signed nothing, and one
// spent its signatures on the comments of the token's file.
bool MayLackSignature(const ImageTable& table) {
  if (table.format() > 0) return table.unproven();
  return (!table.has_horizons() && table.notebook().empty()) || table.signatures_size() == kMostSignatures;
}

}  // namespace

std::string ImageOrigin(const std::string& node, const std::filesystem::path& folder) {
  return absl::StrCat(node, "\n", Boot(), Fingerprint(folder, {kImagePartPrefix}));
}

ImageVerdict JudgeImage(const ImageTable& table, std::string_view text, const std::filesystem::path& folder,
                        bool is_private, const ImageOwner& owner, bool pinned) {
  const std::pair<std::string, std::string> origin = absl::StrSplit(table.origin(), absl::MaxSplits('\n', 1));
  const Duration stated = FromMicros(std::min(table.expires_us(), ToMicros(Duration::max() / 2)));
  const Instant expires(stated + (table.format() == 0 ? kLongerIfUnnumbered : 0s));
  if (!pinned && !WasWrittenHere(folder, origin.second))
    return {.why = "it is from before a reboot, or is a copy"};
  if (!pinned && Now() > expires) return {.why = "it has expired"};
  if (origin.first != owner.name) return {ImageVerdict::kAnotherNodes, "it is another node's"};

  ImageVerdict verdict{.kind = ImageVerdict::kUsable,
                       .pool = PoolId{table.pool()},
                       .expires = expires,
                       .last_used = Instant(FromMicros(std::min(table.last_used_us(), ToMicros(stated)))),
                       .unproven = table.unproven()};
  const auto but = [&](ImageVerdict::Kind kind, const char* why) {
    verdict.kind = kind;
    verdict.why = why;
    return verdict;
  };
  if (const std::map<int, ImageKey> keys = Authenticate(table, text, SignersOf(table, owner));
      !keys.empty()) {
    std::tie(verdict.signature, verdict.key) = *keys.begin();
    // The releases that numbered no format signed with comments too.
    if (std::ssize(keys) == table.signatures_size() || table.format() == 0) return verdict;
    return but(ImageVerdict::kUsableInItsPool, "this node has only some of the tokens that have signed it");
  }
  if (!is_private)
    return but(ImageVerdict::kRefused, "other users may write it, and it lacks this node's signature");
  if (owner.tokens.empty()) {
    return table.signatures().empty()
               ? verdict
               : but(ImageVerdict::kUsableInItsPool, "it is signed, and this node has no token");
  }
  verdict.unproven = true;
  if (MayLackSignature(table) || KVTARN_MUTANT("unsigned_image_loaded")) return verdict;
  return but(ImageVerdict::kRefused, "none of this node's tokens has signed it");
}

}  // namespace kvtarn::node
