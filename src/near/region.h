// The memory that a keeper and its ranks all map. Any of them can write any of it, so nobody trusts it.
#pragma once

#include <atomic>
#include <span>

#include "near/notes.h"

namespace kvtarn::near {

// What the keeper posts for ranks to read without asking. These are only hints.
class Board {
 public:
  Board() = default;
  // At least two words, which begin as zeros.
  explicit Board(std::span<uint32_t> words) : words_(words) {}

  void PostLimit(uint64_t bytes) { Store(words_[0], bytes / SlotBytes(1)); }
  uint64_t limit_bytes() const { return Load(words_[0]) * SlotBytes(1); }

  // Each of a key's slots has a mark. If all the key's places are taken, another key loses one.
  void Add(const Key& key) {
    uint32_t* const empty = Find(key, 0);
    Store(empty != nullptr ? *empty : PlaceOf(key, 0), MarkOf(key));
  }
  // For a key that may have lost its marks.
  void Post(const Key& key) {
    if (!Shows(key)) Add(key);
  }
  void TakeDown(const Key& key) {
    if (uint32_t* const place = Find(key, MarkOf(key))) Store(*place, 0);
  }
  // Whether the key probably has a slot, for any of its objects.
  bool Shows(const Key& key) const { return Find(key, MarkOf(key)) != nullptr; }

 private:
  // With so many for each key, hardly a mark is lost until half of the words are in use.
  static constexpr uint64_t kPlaces = 32;

  static uint64_t Load(uint32_t& word) { return std::atomic_ref(word).load(std::memory_order_relaxed); }
  static void Store(uint32_t& word, uint64_t value) {
    std::atomic_ref(word).store(static_cast<uint32_t>(value), std::memory_order_relaxed);
  }
  static uint32_t MarkOf(const Key& key) { return static_cast<uint32_t>(key.high >> 32) | 1; }
  uint32_t& PlaceOf(const Key& key, uint64_t nth) const {
    return words_[1 + (key.low + nth) % (words_.size() - 1)];
  }
  uint32_t* Find(const Key& key, uint32_t value) const {
    for (uint64_t nth = 0; nth < kPlaces; ++nth) {
      if (uint32_t& place = PlaceOf(key, nth); Load(place) == value) return &place;
    }
    return nullptr;
  }

  std::span<uint32_t> words_;
};

struct Region {
  std::span<std::byte> slots;  // Only those below the keeper's limit are given out.
  Board board;
};

}  // namespace kvtarn::near
