// What the stand-in clients and nodes know of every object, in memory that all their processes share. It
// takes the place of the data path, and it is the truth against which the metadata servers are judged.
#pragma once

#include <atomic>
#include <cstdint>
#include <span>
#include <string>

#include "base/key.h"
#include "bench/meta/options.h"
#include "wire/actor.h"

namespace kvtarn::bench {

// Objects are numbered in the order of their Puts. The first `objects` are on the nodes from the start.
using ObjectNumber = uint32_t;
// Milliseconds since the ledger was made.
using Millis = uint32_t;

class Ledger {
 public:
  static constexpr uint32_t kObjectBytes = 22'000'000;

  enum Flag : uint16_t {
    kHeld = 1,       // Two bits, one for each replica: its node knows that it is published.
    kFreed = 4,      // Two bits.
    kStored = 16,    // Its Put has succeeded.
    kProposed = 32,  // A node has offered to evict it.
    kMissed = 64,    // A lookup that began after it was stored has missed, with no proposal undeclined.
  };
  static constexpr uint16_t kEitherFreed = kFreed | kFreed << 1;

  struct Row {
    uint64_t epoch;
    uint64_t id;
    uint64_t replicas[2];
    uint16_t nodes[2];
    std::atomic<uint16_t> flags;
    // Evictions sent, less those answered KEEP. Any of the rest may have been granted, though nothing is
    // freed: a FREE can be lost in a failover, and the next inventory then brings the object back.
    std::atomic<uint16_t> undeclined;
    std::atomic<Millis> leased_until;  // As its holders count: from before they asked.
    std::atomic<Millis> asked_until;   // The same for every request sent, answered or not.
  };

  // An object that was put under a long lease, for its node to test.
  struct Pin {
    ObjectNumber object;
    Millis asked_at;
  };

  explicit Ledger(const MetaBenchOptions& options);
  ~Ledger();
  Ledger(const Ledger&) = delete;

  Millis ToMillis(Instant instant) const { return static_cast<Millis>((instant - origin_) / 1ms); }
  Instant FromMillis(Millis millis) const { return origin_ + 1ms * millis; }

  Row& operator[](ObjectNumber object) const { return rows_[object]; }
  ObjectNumber size() const { return header_->size; }
  ObjectNumber Add() const;
  // Fills in one of `parts` shares of the first objects.
  void Preload(uint32_t part, uint32_t parts) const;
  std::pair<uint16_t, uint16_t> FirstNodesOf(ObjectNumber object) const;
  // The pool keeps its size, so each Put takes the place of an old object. This is the place's latest.
  ObjectNumber LatestAt(uint64_t place) const;

  static Key KeyOf(ObjectNumber object);
  static ObjectNumber NumberOf(const wire::Key& key) { return static_cast<ObjectNumber>(key.low()); }
  void Describe(ObjectNumber object, wire::Object* out) const;

  // Nothing listens at a stand-in's address.
  static std::string AddressOf(uint32_t node);
  static uint16_t NodeAt(const std::string& address);

  // Zero unless the node has an open attachment.
  std::atomic<uint64_t>& Attachment(uint32_t node, ShardId shard) const;

  void AddPin(Pin pin) const { pins_[header_->pins++ % pins_.size()] = pin; }
  uint64_t pins() const { return header_->pins; }
  Pin PinAt(uint64_t index) const { return pins_[index % pins_.size()]; }

  struct Audit {
    uint64_t kept = 0;  // Stored, and never freed.
    uint64_t lost = 0;  // Stored, then missed or freed without an eviction to explain it.
  };
  Audit TakeAudit() const;

 private:
  struct Header {
    std::atomic<ObjectNumber> size;
    std::atomic<uint64_t> pins;
  };

  template <typename Item>
  std::span<Item> Map(uint64_t count);

  const uint32_t objects_;
  const uint32_t nodes_;
  const Instant origin_;
  std::vector<std::span<std::byte>> mappings_;
  Header* header_;
  std::span<Row> rows_;
  std::span<std::atomic<uint64_t>> attachments_;
  std::span<std::atomic<Pin>> pins_;
};

// Raises the value to `floor`, and returns what it was.
template <typename Number>
Number RaiseTo(std::atomic<Number>& value, Number floor) {
  Number before = value;
  while (before < floor && !value.compare_exchange_weak(before, floor)) {
  }
  return before;
}

}  // namespace kvtarn::bench
