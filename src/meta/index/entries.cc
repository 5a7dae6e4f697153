#include "meta/index/entries.h"

#include <cstring>
#include <limits>

namespace kvtarn::meta {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

constexpr uint32_t kNoTime = std::numeric_limits<uint32_t>::max();

// Fields are copied as they lie in memory: little-endian, as base/key.cc insists.
class Writer {
 public:
  Writer(Instant now, std::string& bytes) : now_(now), bytes_(bytes) {}

  template <typename... Values>
  void Fields(const Values&... values) {
    char fields[(sizeof values + ...)];
    char* next = fields;
    ((std::memcpy(next, &values, sizeof values), next += sizeof values), ...);
    bytes_.append(fields, sizeof fields);
  }
  void Flag(bool flag) { Fields(uint8_t{flag}); }
  void Deadline(Instant deadline) { Fields(Count<microseconds>(deadline - now_)); }
  void FarDeadline(Instant deadline) { Fields(Count<milliseconds>(deadline - now_)); }
  void Past(Instant past) { Fields(Count<milliseconds>(now_ - past)); }
  template <typename Sequence>
  void Length(const Sequence& sequence) {
    Fields(static_cast<uint16_t>(sequence.size()));
  }
  void Text(const std::string& text) {
    Length(text);
    bytes_.append(text);
  }
  void List(const RunMembers& members) {
    Length(members.list());
    for (const RunMember& member : members.list()) Fields(member);
  }

 private:
  template <typename Unit>
  static uint32_t Count(Duration duration) {
    return static_cast<uint32_t>(std::clamp<int64_t>(std::chrono::ceil<Unit>(duration).count(), 0, kNoTime));
  }

  Instant now_;
  std::string& bytes_;
};

class Reader {
 public:
  Reader(Instant now, std::string_view& bytes) : now_(now), bytes_(bytes) {}

  bool ok() const { return ok_; }

  template <typename... Values>
  void Fields(Values&... values) {
    const char* next = Take((sizeof values + ...));
    if (next != nullptr) ((std::memcpy(&values, next, sizeof values), next += sizeof values), ...);
  }
  void Flag(bool& flag) {
    const auto byte = Next<uint8_t>();
    ok_ &= byte <= 1;
    flag = byte == 1;
  }
  void Deadline(Instant& deadline) {
    const auto micros = Next<uint32_t>();
    deadline = micros == 0 ? kLongAgo : now_ + microseconds(micros);
  }
  void FarDeadline(Instant& deadline) { deadline = now_ + milliseconds(Next<uint32_t>()); }
  void Past(Instant& past) {
    const auto millis = Next<uint32_t>();
    past = millis == kNoTime ? kLongAgo : now_ - milliseconds(millis);
  }
  template <typename Sequence>
  void Length(Sequence& sequence) {
    const auto length = Next<uint16_t>();
    ok_ &= length <= kMaxReplicasPerRecord;
    if (ok_) sequence.resize(length);
  }
  void Text(std::string& text) {
    const auto length = Next<uint16_t>();
    if (const char* begin = Take(length)) text.assign(begin, length);
  }
  void List(RunMembers& members) {
    std::vector<RunMember> list;
    Length(list);
    for (RunMember& member : list) Fields(member);
    if (!list.empty()) members = RunMembers(std::move(list));
  }

 private:
  template <typename Value>
  Value Next() {
    Value value{};
    Fields(value);
    return value;
  }

  const char* Take(size_t size) {
    ok_ &= size <= bytes_.size();
    if (!ok_) return nullptr;
    const char* begin = bytes_.data();
    bytes_.remove_prefix(size);
    return begin;
  }

  Instant now_;
  std::string_view& bytes_;
  bool ok_ = true;
};

// The layout of each entry, stated once for both directions. `io` is a Writer or a Reader.
template <typename Io, typename Kind>
void Layout(Io& io, Kind& entry) {
  using Bare = std::remove_const_t<Kind>;
  if constexpr (std::is_same_v<Bare, Lease>) {
    io.Fields(entry.key);
    io.Deadline(entry.until);
    io.Flag(entry.is_use);
  } else if constexpr (std::is_same_v<Bare, SetRecord>) {
    auto& [key, generation, epoch, id, size, wanted, pieces, group, checksum, member_count, unpacked, waited,
           members] = entry.record.object;
    io.Fields(key, generation, epoch, id, size, wanted, pieces, group, checksum, member_count, unpacked,
              waited, entry.record.uses, entry.record.depth);
    if (member_count > 0) {
      io.Fields(entry.record.dropped);
      io.List(members);
    }
    io.Past(entry.record.used_at);
    io.Deadline(entry.record.leased_until);
    io.Length(entry.record.replicas);
    for (auto& replica : entry.record.replicas) {
      io.Fields(replica.id, replica.slot, replica.tier);
      io.Flag(replica.unconfirmed);
    }
  } else if constexpr (std::is_same_v<Bare, EraseRecord> || std::is_same_v<Bare, EraseBar> ||
                       std::is_same_v<Bare, EraseWish>) {
    io.Fields(entry.key);
  } else if constexpr (std::is_same_v<Bare, SetWish>) {
    io.Fields(entry.key, entry.payer, entry.id);
    io.FarDeadline(entry.until);
  } else if constexpr (std::is_same_v<Bare, DropMembers>) {
    io.Fields(entry.key, entry.members);
  } else if constexpr (std::is_same_v<Bare, ListReplica>) {
    io.Fields(entry.key, entry.replica.id, entry.replica.slot, entry.replica.tier);
  } else if constexpr (std::is_same_v<Bare, SetSession>) {
    io.Fields(entry.slot, entry.session.state, entry.session.id, entry.session.incarnation,
              entry.session.withheld);
    io.Text(entry.session.node);
  } else if constexpr (std::is_same_v<Bare, SetTombstone>) {
    io.Fields(entry.replica, entry.tombstone.key);
    io.Deadline(entry.tombstone.leased_until);
    io.Fields(entry.tombstone.stays);
    io.Length(entry.tombstone.nodes);
    for (auto& node : entry.tombstone.nodes) io.Text(node);
  } else if constexpr (std::is_same_v<Bare, EraseTombstone>) {
    io.Fields(entry.replica);
  } else if constexpr (std::is_same_v<Bare, SetCutoff>) {
    io.Fields(entry.birth);
  } else if constexpr (std::is_same_v<Bare, SetName>) {
    io.Fields(entry.id);
    io.Text(entry.name);
  } else if constexpr (std::is_same_v<Bare, SetBar>) {
    io.Fields(entry.bar.key, entry.bar.cutoff, entry.bar.generation, entry.bar.kind);
    io.Text(entry.name);
  } else if constexpr (std::is_same_v<Bare, SetBarState>) {
    io.Fields(entry.horizon, entry.stored, entry.written_back_in);
    io.Flag(entry.format_unsaved);
    io.Flag(entry.drops_unsaved);
  } else {
    static_assert(std::is_same_v<Bare, SetGrace>);
    io.Deadline(entry.until);
  }
}

bool IsValid(const Replica& replica) { return Raw(replica.slot) < kMaxSlots && replica.tier <= Tier::kSsd; }

bool IsValid(const ListReplica& entry) { return IsValid(entry.replica); }

bool IsValid(const SetRecord& entry) {
  const Record& record = entry.record;
  return record.object.IsValid() && record.live() != 0 && !record.replicas.empty() &&
         std::ranges::all_of(record.replicas, [](const Replica& replica) { return IsValid(replica); });
}

bool IsValid(const SetSession& entry) {
  return Raw(entry.slot) < kMaxSlots && entry.session.state <= Session::State::kSuperseded;
}

bool IsValid(const SetTombstone& entry) { return entry.tombstone.stays <= Tombstone::Until::kFreed; }

bool IsValid(const SetBar& entry) {
  return entry.bar.cutoff != Birth{} && entry.bar.kind <= BarKind::kMember;
}

bool IsValid(const auto&) { return true; }

// An entry begins with its position in the variant. Returns whether it is valid, and if so passes it on.
template <size_t kKind = 0>
bool ReadKind(uint8_t kind, Reader& reader, const auto& take) {
  if constexpr (kKind == std::variant_size_v<Entry>) {
    return false;
  } else {
    if (kind != kKind) return ReadKind<kKind + 1>(kind, reader, take);
    std::variant_alternative_t<kKind, Entry> entry{};
    Layout(reader, entry);
    if (!reader.ok() || !IsValid(entry)) return false;
    take(std::move(entry));
    return true;
  }
}

bool ReadEntry(Instant now, std::string_view& bytes, const auto& take) {
  Reader reader(now, bytes);
  uint8_t kind = 0;
  reader.Fields(kind);
  return ReadKind(kind, reader, take);
}

}  // namespace

void Encode(Instant now, const Entry& entry, std::string& bytes) {
  Writer writer(now, bytes);
  writer.Fields(static_cast<uint8_t>(entry.index()));
  std::visit([&](const auto& kind) { Layout(writer, kind); }, entry);
}

std::optional<Entry> Decode(Instant now, std::string_view& bytes) {
  std::optional<Entry> entry;
  ReadEntry(now, bytes, [&](auto&& kind) { entry.emplace(std::forward<decltype(kind)>(kind)); });
  return entry;
}

bool AreEntries(std::string_view bytes) {
  while (!bytes.empty()) {
    if (!ReadEntry(Instant{}, bytes, [](auto&&) {})) return false;
  }
  return true;
}

}  // namespace kvtarn::meta
