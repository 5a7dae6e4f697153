// How the benchmark's keys make prompts, and are cut into objects as a real client would cut them.
#pragma once

#include <algorithm>
#include <vector>

#include "base/run.h"
#include "bench/meta/options.h"

namespace kvtarn::bench {

// Keys are numbered in the order of their Puts, and so are objects: plain ones and runs.
using KeyNumber = uint32_t;
using ObjectNumber = uint32_t;

// Consecutive keys.
struct KeySpan {
  KeyNumber first = 0;
  uint32_t count = 0;

  KeyNumber end() const { return first + count; }
};

// Every so many keys are one prompt, whose keys are grouped as base/key.h says. The prompts that are there
// from the start were each published whole.
class Prompts {
 public:
  Prompts(const MetaBenchOptions& options, uint64_t most_run_bytes)
      : first_keys_(options.objects),
        chunks_(options.prompt_chunks),
        heads_(options.heads),
        grouped_(!options.plain_keys),
        longest_run_(std::clamp<uint64_t>(most_run_bytes / options.object_bytes, 1, kMaxRunMembers)) {
    for (KeySpan run; run.end() < chunks_;) {
      run = FirstObjectIn({run.end(), chunks_ - run.end()});
      object_of_chunk_.resize(run.end(), static_cast<ObjectNumber>(objects_.size()));
      objects_.push_back(run);
    }
  }

  uint32_t PromptOf(KeyNumber key) const { return key / chunks_; }
  // The first key of its group.
  KeyNumber GroupOf(KeyNumber key) const {
    return grouped_ ? key - key % chunks_ + heads_ * FirstOfKeyGroup(key % chunks_ / heads_) : key;
  }
  // Of a publish of those keys.
  KeySpan FirstObjectIn(KeySpan keys) const {
    KeySpan run{keys.first, 1};
    while (run.count < std::min(keys.count, longest_run_) && GroupOf(run.end()) == GroupOf(run.first))
      ++run.count;
    return run;
  }

  // These are for the keys and objects that are there from the start.
  ObjectNumber first_objects() const { return ObjectOf(first_keys_ - 1) + 1; }
  ObjectNumber ObjectOf(KeyNumber key) const {
    return PromptOf(key) * objects_.size() + object_of_chunk_[key % chunks_];
  }
  KeySpan KeysOf(ObjectNumber object) const {
    const KeySpan& run = objects_[object % objects_.size()];
    const KeyNumber first = object / objects_.size() * chunks_ + run.first;
    return {first, std::min(run.count, first_keys_ - first)};
  }

 private:
  uint32_t first_keys_;
  uint32_t chunks_;
  uint32_t heads_;
  bool grouped_;
  uint32_t longest_run_;
  // Of the first prompt.
  std::vector<KeySpan> objects_;
  std::vector<ObjectNumber> object_of_chunk_;
};

}  // namespace kvtarn::bench
