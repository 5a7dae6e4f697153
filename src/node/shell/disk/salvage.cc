// The layout is SQLite's documented file format. The file is a row of pages, counted from one. The table is a
// tree whose root is page 2, and whose leaves each list their own rows, so one bad page need cost no other's.
//
// A page that has been freed still has its old rows, which must not return. Two things say which pages are in
// use: the tree, and the list of free pages. Neither has a checksum, so each is checked against the other.
#include "node/shell/disk/salvage.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "net/socket.h"

namespace kvtarn::node {
namespace {

using Take = absl::FunctionRef<void(int64_t id, std::string_view row, int64_t sum)>;

constexpr std::string_view kMagic = "SQLite format 3";
constexpr uint64_t kUsualPageBytes = 4096;
constexpr uint64_t kRoot = 2;
constexpr uint64_t kBranch = 5;  // A page's first byte.
constexpr uint64_t kLeaf = 13;
constexpr uint64_t kLeafHeaderBytes = 8;

// Reads big-endian numbers, and zeros beyond the end.
class Cursor {
 public:
  explicit Cursor(std::string_view bytes, uint64_t at = 0) : rest_(bytes) { Bytes(at); }

  std::string_view Bytes(uint64_t count) {
    const std::string_view taken = rest_.substr(0, count);
    rest_.remove_prefix(taken.size());
    return taken;
  }
  uint64_t Fixed(uint64_t bytes) {
    uint64_t value = 0;
    for (const char byte : Bytes(bytes)) value = value << 8 | static_cast<uint8_t>(byte);
    return value;
  }
  uint64_t Varint() {
    uint64_t value = 0;
    for (int i = 0; i < 8; ++i) {
      const uint64_t byte = Fixed(1);
      value = value << 7 | (byte & 0x7f);
      if (byte < 0x80) return value;
    }
    return value << 8 | Fixed(1);
  }

  uint64_t left() const { return rest_.size(); }

 private:
  std::string_view rest_;
};

// One row, as its leaf has it.
struct Cell {
  uint64_t at = 0;
  uint64_t length = 0;  // In the leaf.
  int64_t id = 0;
  uint64_t row_bytes = 0;
  uint64_t sum_bytes = 0;
  std::string_view values = {};  // The start of those two.
  uint64_t next_page = 0;        // The rest of a long row is in a chain of pages.
};

// After the size and the id comes a header that gives each column's type, and then their values.
std::optional<Cell> CellAt(std::string_view page, uint64_t at) {
  Cursor cursor(page, at);
  const uint64_t size = cursor.Varint();
  Cell cell{.at = at, .id = static_cast<int64_t>(cursor.Varint())};
  const uint64_t most = page.size() - 35;
  const uint64_t least = (page.size() - 12) * 32 / 255 - 23;
  const uint64_t filling = size <= most ? size : least + (size - least) % (page.size() - 4);
  Cursor record(cursor.Bytes(filling <= most ? filling : least));
  if (size > most) cell.next_page = cursor.Fixed(4);
  cell.length = page.size() - cursor.left() - at;

  const uint64_t header_bytes = record.Varint();
  const uint64_t id_type = record.Varint();
  const uint64_t row_type = record.Varint();
  const uint64_t sum_type = record.Varint();
  if (id_type != 0 || row_type < 12 || sum_type == 0 || sum_type > 6) return std::nullopt;
  cell.row_bytes = (row_type - 12) / 2;
  cell.sum_bytes = sum_type <= 4 ? sum_type : 2 * sum_type - 4;
  cell.values = record.Bytes(size);
  return header_bytes + cell.row_bytes + cell.sum_bytes == size ? std::optional(cell) : std::nullopt;
}

// The cells to which so many of a leaf's pointers lead, each once, in the order of their places.
std::vector<Cell> CellsListed(std::string_view page, uint64_t pointers) {
  std::vector<Cell> cells;
  for (Cursor list(page, kLeafHeaderBytes); pointers > 0 && list.left() > 0; --pointers) {
    const uint64_t at = list.Fixed(2);
    if (at <= kLeafHeaderBytes || at >= page.size()) continue;
    if (const std::optional<Cell> cell = CellAt(page, at)) cells.push_back(*cell);
  }
  std::ranges::sort(cells, {}, &Cell::at);
  cells.erase(std::ranges::unique(cells, {}, &Cell::at).begin(), cells.end());
  return cells;
}

// Erased rows stay in a leaf too: before its first cell, and in the gaps that it chains together. So do
// pointers to them, beyond its count. Either tells them from the others, and the count is believed only if it
// agrees with the gaps, or they do not add up.
std::vector<Cell> CellsOfLeaf(std::string_view page) {
  Cursor header(page, 1);
  uint64_t gap = header.Fixed(2);
  const uint64_t count = header.Fixed(2);
  const uint64_t first = header.Fixed(2);
  uint64_t accounted = first + header.Fixed(1);

  std::vector<Cell> cells = CellsListed(page, (first - kLeafHeaderBytes) / 2);
  std::erase_if(cells, [&](const Cell& cell) { return cell.at < first; });
  for (uint64_t end = 1; gap >= end && gap < page.size();) {
    Cursor link(page, gap);
    const uint64_t next = link.Fixed(2);
    end = gap + std::max<uint64_t>(link.Fixed(2), 1);
    accounted += end - gap;
    std::erase_if(cells, [&](const Cell& cell) { return cell.at >= gap && cell.at < end; });
    gap = next;
  }
  for (const Cell& cell : cells) accounted += cell.length;
  if (accounted == page.size() && cells.size() >= count) return cells;
  // With just one more, a damaged pointer may be leading to an erased row.
  std::vector<Cell> counted = CellsListed(page, count);
  return counted.size() == count && count != cells.size() + 1 ? counted : cells;
}

class Pages {
 public:
  explicit Pages(const std::filesystem::path& file) : file_(open(file.c_str(), O_RDONLY | O_CLOEXEC)) {
    header_ = Read(0, 100);
    const uint64_t stated = Cursor(header_, 16).Fixed(2);
    if (header_.starts_with(kMagic) && stated >= 512 && std::has_single_bit(stated)) page_bytes_ = stated;
    const off_t size = std::max<off_t>(lseek(file_.get(), 0, SEEK_END), 0);
    uses_.resize((static_cast<uint64_t>(size) + page_bytes_ - 1) / page_bytes_ + 1);
  }

  void TakeRows(Take take) {
    const bool tree_sound = WalkTree();
    const bool list_sound = header_.starts_with(kMagic) && WalkFreeList();
    const auto disputed = [](const Use& use) { return use.free && (use.span || use.continues_row); };
    // A list that names a page of a sound tree has that in place of one that is free.
    const bool list_trusted = list_sound && !(tree_sound && std::ranges::any_of(uses_, disputed));
    for (uint64_t number = kRoot; number < uses_.size(); ++number) {
      const Use& use = uses_[number];
      if (list_trusted ? use.free : !use.span) continue;
      const std::string page = Page(number);
      const uint64_t kind = Cursor(page).Fixed(1);
      if (kind != kLeaf && !(use.span && std::has_single_bit(kind ^ kLeaf))) continue;
      // Nothing says which of two such leaves is the freed one.
      const std::vector<Cell> rival =
          list_sound && use.free && use.span ? OrphanIn(*use.span) : std::vector<Cell>();
      for (const Cell& cell : CellsOfLeaf(page)) {
        if (rival.empty() || std::ranges::count(rival, cell.id, &Cell::id) > 0) TakeRow(cell, take);
      }
    }
  }

 private:
  // The ids that a page may hold, according to the branches above it.
  struct Span {
    bool Has(int64_t id) const { return (!above || id > *above) && id <= last; }

    std::optional<int64_t> above;
    int64_t last;
  };
  struct Use {
    std::optional<Span> span;  // If the tree leads to it.
    bool continues_row = false;
    bool free = false;
  };

  // With zeros for what cannot be read.
  std::string Read(uint64_t offset, uint64_t bytes) const {
    std::string text(bytes, '\0');
    return pread(file_.get(), text.data(), bytes, static_cast<off_t>(offset)) < 0 ? std::string(bytes, '\0')
                                                                                  : text;
  }
  bool Exists(uint64_t number) const { return number >= kRoot && number < uses_.size(); }
  std::string Page(uint64_t number) const { return Read((number - 1) * page_bytes_, page_bytes_); }

  static bool Fit(const std::vector<Cell>& cells, const Span& span) {
    return !cells.empty() && std::ranges::all_of(cells, [&](const Cell& cell) { return span.Has(cell.id); });
  }

  // Returns whether each page that it leads to belongs there. It may have missed some all the same.
  bool WalkTree() {
    bool sound = true;
    for (std::vector pending = {std::pair(kRoot, Span{std::nullopt, INT64_MAX})}; !pending.empty();) {
      auto [number, span] = pending.back();
      pending.pop_back();
      if (!Exists(number) || uses_[number].span) {
        sound = false;
        continue;
      }
      uses_[number].span = span;
      const std::string page = Page(number);
      if (const uint64_t kind = Cursor(page).Fixed(1); kind != kBranch) {
        const std::vector<Cell> cells = kind == kLeaf ? CellsOfLeaf(page) : std::vector<Cell>();
        sound &= Fit(cells, span);
        for (const Cell& cell : cells) ValuesOf(cell);
        continue;
      }
      Cursor list(page, kLeafHeaderBytes);
      const uint64_t last_child = list.Fixed(4);
      for (uint64_t left = Cursor(page, 3).Fixed(2); left > 0 && list.left() > 0; --left) {
        Cursor cell(page, list.Fixed(2));
        const uint64_t child = cell.Fixed(4);
        const auto last = static_cast<int64_t>(cell.Varint());
        pending.emplace_back(child, Span{std::exchange(span.above, last), last});
      }
      pending.emplace_back(last_child, span);
    }
    return sound;
  }

  // Each page of the list names the next, and then some free pages. Returns whether they add up.
  bool WalkFreeList() {
    const auto mark = [&](uint64_t number) {
      return Exists(number) && number != kRoot && !std::exchange(uses_[number].free, true);
    };
    Cursor header(header_, 32);
    uint64_t found = 0;
    for (uint64_t next = header.Fixed(4); next != 0; ++found) {
      if (!mark(next)) return false;
      const std::string page = Page(next);
      Cursor list(page);
      next = list.Fixed(4);
      for (uint64_t left = list.Fixed(4); left > 0; --left, ++found) {
        if (!mark(list.Fixed(4))) return false;
      }
    }
    return found == header.Fixed(4);
  }

  // The cells of a leaf that is neither in the tree nor free, and could be the one that belongs there.
  std::vector<Cell> OrphanIn(const Span& span) const {
    for (uint64_t number = kRoot; number < uses_.size(); ++number) {
      if (uses_[number].span || uses_[number].free) continue;
      const std::string page = Page(number);
      if (Cursor(page).Fixed(1) != kLeaf) continue;
      if (std::vector<Cell> cells = CellsOfLeaf(page); Fit(cells, span)) return cells;
    }
    return {};
  }

  // Notes the pages that they continue in.
  std::string ValuesOf(const Cell& cell) {
    std::string values(cell.values);
    const uint64_t size = std::min(cell.row_bytes + cell.sum_bytes, uses_.size() * page_bytes_);
    for (uint64_t next = cell.next_page; values.size() < size && Exists(next);) {
      uses_[next].continues_row = true;
      const std::string more = Page(next);
      Cursor link(more);
      next = link.Fixed(4);
      values += link.Bytes(size - values.size());
    }
    return values;
  }

  void TakeRow(const Cell& cell, Take take) {
    const std::string values = ValuesOf(cell);
    Cursor cursor(values);
    const std::string_view row = cursor.Bytes(cell.row_bytes);
    const uint64_t spare_bits = 64 - 8 * cell.sum_bytes;
    take(cell.id, row, static_cast<int64_t>(cursor.Fixed(cell.sum_bytes) << spare_bits) >> spare_bits);
  }

  net::Fd file_;
  std::string header_;
  uint64_t page_bytes_ = kUsualPageBytes;
  std::vector<Use> uses_;  // By number.
};

}  // namespace

void ForEachIntactRow(const std::filesystem::path& file, Take take) { Pages(file).TakeRows(take); }

}  // namespace kvtarn::node
