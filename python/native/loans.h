// The near copies that one restore has lent (client/near/loan.h), and the regions in which they lie.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>

#include "binding.h"
#include "client/near/loan.h"

namespace kvtarn::python {

class Loans {
 public:
  static auto Make() { return std::make_unique<Loans>(); }

  // For the client's thread.
  auto Lender() const {
    return [lent = lent_](const client::Loan& loan) {
      const std::lock_guard lock(lent->mutex);
      lent->by_index.insert_or_assign(loan.index, loan);
    };
  }

  std::optional<client::Loan> Find(size_t index) const {
    const std::lock_guard lock(lent_->mutex);
    const auto found = lent_->by_index.find(index);
    return found == lent_->by_index.end() ? std::nullopt : std::optional(found->second);
  }

  static Object Get(Loans& self, uint64_t index) {
    const std::optional<client::Loan> loan = self.Find(index);
    if (!loan) return None();
    const client::StoredForm& form = loan->form;
    const std::byte* region = loan->region->slots.data();
    return MakeTuple(reinterpret_cast<uintptr_t>(region), loan->slot.data() - region, form.size_bytes,
                     form.unpacked_bytes, form.data_pieces, form.member, form.checksum.high,
                     form.checksum.low, form.binding.high, form.binding.low);
  }

 private:
  struct Lent {
    std::mutex mutex;
    absl::flat_hash_map<size_t, client::Loan> by_index;
  };

  const std::shared_ptr<Lent> lent_ = std::make_shared<Lent>();
};

// Keeps the region of a loan mapped.
struct HeldRegion {
  static auto Make(Loans& loans, uint64_t index) {
    const std::optional<client::Loan> loan = loans.Find(index);
    if (!loan) throw std::invalid_argument("that key was not lent");
    return std::make_unique<HeldRegion>(HeldRegion{loan->region});
  }

  // How many leading bytes its keeper gives out. Zero once the client has left it, and no loan remains.
  static uint64_t LimitBytes(HeldRegion& self) {
    if (self.region.use_count() == 1) return 0;
    return std::min<uint64_t>(self.region->board.limit_bytes(), self.region->slots.size());
  }

  std::shared_ptr<const near::Region> region;
};

}  // namespace kvtarn::python
