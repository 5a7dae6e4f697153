// The layout is SQLite's documented file format. The file is a row of pages, counted from one. The table is a
// tree whose root is page 2, and whose leaves each list their own rows, so one bad page need cost no other's.
#include "node/shell/disk/salvage.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <string>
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

 private:
  std::string_view rest_;
};

// A header that gives each column's type, and then their values. The first column is the id, kept elsewhere.
void TakeRecord(int64_t id, std::string_view record, Take take) {
  Cursor header(record);
  Cursor values(record, header.Varint());
  header.Varint();
  const uint64_t row_type = header.Varint();
  const uint64_t sum_type = header.Varint();
  if (row_type < 12 || sum_type == 0 || sum_type > 6) return;
  const std::string_view row = values.Bytes((row_type - 12) / 2);
  const uint64_t sum_bytes = sum_type <= 4 ? sum_type : 2 * sum_type - 4;
  const uint64_t spare_bits = 64 - 8 * sum_bytes;
  take(id, row, static_cast<int64_t>(values.Fixed(sum_bytes) << spare_bits) >> spare_bits);
}

class Pages {
 public:
  explicit Pages(const std::filesystem::path& file) : file_(open(file.c_str(), O_RDONLY | O_CLOEXEC)) {
    header_ = Read(0, 100);
    const uint64_t stated = Cursor(header_, 16).Fixed(2);
    if (header_.starts_with(kMagic) && stated >= 512 && std::has_single_bit(stated)) page_bytes_ = stated;
    const off_t size = std::max<off_t>(lseek(file_.get(), 0, SEEK_END), 0);
    seen_.resize((static_cast<uint64_t>(size) + page_bytes_ - 1) / page_bytes_ + 1);
  }

  // Returns whether the tree was whole.
  bool TakeTree(Take take) {
    bool whole = true;
    for (std::vector<uint64_t> pending = {kRoot}; !pending.empty();) {
      const std::string page = Visit(pending.back());
      pending.pop_back();
      const uint64_t kind = Cursor(page).Fixed(1);
      whole &= kind == kLeaf || kind == kBranch;
      if (kind == kLeaf) TakeLeaf(page, take);
      if (kind != kBranch) continue;
      pending.push_back(Cursor(page, 8).Fixed(4));
      for (const uint64_t cell : Cells(page, 12)) pending.push_back(Cursor(page, cell).Fixed(4));
    }
    return whole;
  }

  // A leaf that the tree does not lead to has either lost its branch, or been freed with its old rows still
  // in it. So those are taken only if every free page is accounted for.
  void TakeOrphans(Take take) {
    if (!header_.starts_with(kMagic) || !VisitFreePages()) return;
    for (uint64_t number = kRoot; number < seen_.size(); ++number) {
      if (Cursor(Read((number - 1) * page_bytes_, 1)).Fixed(1) == kLeaf) TakeLeaf(Visit(number), take);
    }
  }

 private:
  std::string Read(uint64_t offset, uint64_t bytes) const {
    std::string text(bytes, '\0');
    text.resize(std::max<ssize_t>(pread(file_.get(), text.data(), bytes, static_cast<off_t>(offset)), 0));
    return text;
  }

  // False for a page that there is not, or that has had its turn.
  bool Mark(uint64_t number) {
    if (number < kRoot || number >= seen_.size() || seen_[number]) return false;
    return seen_[number] = true;
  }
  std::string Visit(uint64_t number) {
    return Mark(number) ? Read((number - 1) * page_bytes_, page_bytes_) : "";
  }

  // Each page of the list names the next, and then some free pages.
  bool VisitFreePages() {
    Cursor header(header_, 32);
    uint64_t next = header.Fixed(4);
    uint64_t found = 0;
    for (; next != 0; ++found) {
      const std::string page = Visit(next);
      if (page.empty()) return false;
      Cursor list(page);
      next = list.Fixed(4);
      for (uint64_t left = list.Fixed(4); left > 0; --left, ++found) {
        if (!Mark(list.Fixed(4))) return false;
      }
    }
    return found == header.Fixed(4);
  }

  // Where each of the page's cells begins. The list of them must end before the first.
  static std::vector<uint64_t> Cells(std::string_view page, uint64_t header_bytes) {
    const uint64_t count = Cursor(page, 3).Fixed(2);
    const uint64_t first_cell = Cursor(page, 5).Fixed(2);
    std::vector<uint64_t> cells;
    Cursor list(page, header_bytes);
    while (cells.size() < count && header_bytes + 2 * count <= first_cell) cells.push_back(list.Fixed(2));
    std::ranges::sort(cells);
    cells.erase(std::ranges::unique(cells).begin(), cells.end());
    std::erase_if(cells, [&](uint64_t cell) { return cell < first_cell; });
    return cells;
  }

  void TakeLeaf(std::string_view page, Take take) {
    for (const uint64_t at : Cells(page, 8)) {
      Cursor cell(page, at);
      const uint64_t size = cell.Varint();
      const auto id = static_cast<int64_t>(cell.Varint());
      std::string record(cell.Bytes(BytesInLeaf(size)));
      // The rest of a long row is in a chain of pages.
      for (uint64_t next = cell.Fixed(4); record.size() < size;) {
        const std::string more = Visit(next);
        if (more.empty()) break;
        Cursor link(more);
        next = link.Fixed(4);
        record += link.Bytes(size - record.size());
      }
      if (record.size() == size) TakeRecord(id, record, take);
    }
  }

  uint64_t BytesInLeaf(uint64_t size) const {
    const uint64_t most = page_bytes_ - 35;
    if (size <= most) return size;
    const uint64_t least = (page_bytes_ - 12) * 32 / 255 - 23;
    const uint64_t filling = least + (size - least) % (page_bytes_ - 4);
    return filling <= most ? filling : least;
  }

  net::Fd file_;
  std::string header_;
  uint64_t page_bytes_ = kUsualPageBytes;
  std::vector<bool> seen_;  // By number.
};

}  // namespace

void ForEachIntactRow(const std::filesystem::path& file, Take take) {
  Pages pages(file);
  if (!pages.TakeTree(take)) pages.TakeOrphans(take);
}

}  // namespace kvtarn::node
