// The locations in lookups' answers, kept once they have been sent, to be filled in again.
//
// A string on an arena still takes its characters from the heap, and an answer names five nodes. Allocating
// and freeing those costs more than finding the key. A location that is only cleared keeps its memory.
#pragma once

#include <google/protobuf/arena.h>

#include <array>
#include <memory>
#include <span>
#include <vector>

#include "wire/client.pb.h"

namespace kvtarn::meta {

class SpareLocations {
 public:
  // Adds an empty location. The answer's arena must end on this thread, and may outlive this object.
  wire::Location& AddTo(wire::LookupAnswer& answer) {
    if (shelf_->borrower != answer.GetArena() || shelf_->unused.empty())
      google::protobuf::Arena::Create<Loan>(answer.GetArena(), shelf_, answer.GetArena());
    wire::Location& location = shelf_->unused.front();
    shelf_->unused = shelf_->unused.subspan(1);
    location.Clear();
    answer.mutable_locations()->UnsafeArenaAddAllocated(&location);
    return location;
  }

 private:
  using Block = std::array<wire::Location, 64>;
  static constexpr size_t kMostSpareBlocks = 1024;

  struct Shelf {
    std::vector<std::unique_ptr<Block>> spares;
    const google::protobuf::Arena* borrower = nullptr;  // Of the latest block, while that is on loan.
    std::span<wire::Location> unused;                   // Of that block.
  };

  // An arena's hold on one block.
  class Loan {
   public:
    Loan(std::shared_ptr<Shelf> shelf, const google::protobuf::Arena* borrower)
        : shelf_(std::move(shelf)), borrower_(borrower) {
      if (shelf_->spares.empty()) shelf_->spares.push_back(std::make_unique<Block>());
      block_ = std::move(shelf_->spares.back());
      shelf_->spares.pop_back();
      shelf_->borrower = borrower;
      shelf_->unused = *block_;
    }
    Loan(const Loan&) = delete;
    ~Loan() {
      if (shelf_->borrower == borrower_) shelf_->borrower = nullptr;
      if (shelf_->spares.size() < kMostSpareBlocks) shelf_->spares.push_back(std::move(block_));
    }

   private:
    std::shared_ptr<Shelf> shelf_;
    const google::protobuf::Arena* borrower_;
    std::unique_ptr<Block> block_;
  };

  std::shared_ptr<Shelf> shelf_ = std::make_shared<Shelf>();
};

}  // namespace kvtarn::meta
