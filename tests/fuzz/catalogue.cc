// A damaged SSD catalogue. The input says where to overwrite a real one, and where to cut it short. It must
// open, or be kept as beyond saving, and every entry that comes out must be one that went in.
#include "node/shell/disk/catalogue.h"

#include <fuzzer/FuzzedDataProvider.h>

#include "base/files.h"
#include "fuzz/target.h"

namespace kvtarn::fuzz {
namespace {

constexpr uint64_t kEntries = 60;

node::CatalogueEntry EntryFor(uint64_t n) {
  return {
      .replica = ReplicaId{n},
      .object = {.key = {NamespaceId{1}, n, ~n}, .id = ObjectId{n}, .size_bytes = 4096, .wanted_replicas = 2},
      .payload_sum = {n, n},
      .extents = {{.offset = n * 4096, .length = 4096}}};
}

std::string SoundFile() {
  const auto folder = EmptyFolder();
  std::vector<node::CatalogueEntry> entries;
  node::Catalogue::Changes changes;
  for (uint64_t n = 1; n <= kEntries; ++n) changes.added.push_back(EntryFor(n));
  KVTARN_CHECK(node::Catalogue::Open(folder, entries)->Commit(changes).ok());
  return *ReadFile(folder / "catalogue.db");
}

}  // namespace

void Fuzz(std::string_view bytes) {
  static const std::string kSound = SoundFile();
  FuzzedDataProvider input(reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size());
  std::string file = kSound;
  if (input.ConsumeIntegralInRange(0, 7) == 7)
    file.resize(input.ConsumeIntegralInRange<size_t>(1, file.size()));
  while (input.remaining_bytes() > 0) {
    file[input.ConsumeIntegralInRange<size_t>(0, file.size() - 1)] = input.ConsumeIntegral<char>();
  }
  const auto folder = EmptyFolder();
  WriteFile(folder / "catalogue.db", file);

  std::vector<node::CatalogueEntry> entries;
  const absl::Status opened = node::Catalogue::Open(folder, entries).status();
  KVTARN_CHECK(opened.ok() || (absl::IsDataLoss(opened) && entries.empty() &&
                               std::filesystem::exists(folder / "catalogue.db")));
  KVTARN_CHECK(file != kSound || entries.size() == kEntries);
  for (const node::CatalogueEntry& entry : entries) {
    const node::CatalogueEntry stored = EntryFor(Raw(entry.replica));
    KVTARN_CHECK(entry.object == stored.object && entry.payload_sum == stored.payload_sum &&
                 entry.extents == stored.extents);
  }
}

}  // namespace kvtarn::fuzz
