#include "node/ssd/read_places.h"

#include <algorithm>

namespace kvtarn::node {

bool ReadPlaces::Take(Name name, Reader reader, const Wake& wake) {
  idle_.erase(name);
  kept_.erase(name);
  if (holders_.contains(name)) return true;
  if (out_.contains(name)) reader = {};
  if (!HasRoomFor(reader)) {
    lines_[reader].try_emplace(name, wake);
    return false;
  }
  Give(name, reader);
  return true;
}

void ReadPlaces::Give(Name name, Reader reader) {
  const auto out = out_.find(name);
  holders_.emplace(name, out == out_.end() ? reader : out->second);
  StepIn(name);
}

bool ReadPlaces::Keep(Name name) {
  const auto holder = holders_.find(name);
  if (holder == holders_.end()) return false;
  if (holder->second.token == 0) return true;
  if (kept_.size() < kMostKept) kept_.insert(name);
  return kept_.contains(name);
}

void ReadPlaces::StepOut(Name name) {
  const Reader reader = holders_.extract(name).mapped();
  out_.emplace(name, reader);
  ++out_by_token_[reader.token];
  Admit();
}

bool ReadPlaces::StepIn(Name name) {
  const auto out = out_.extract(name);
  if (out.empty()) return false;
  if (--out_by_token_[out.mapped().token] == 0) out_by_token_.erase(out.mapped().token);
  return true;
}

bool ReadPlaces::Idle(Name name) { return idle_.size() < kMostIdle && idle_.insert(name).second; }

void ReadPlaces::Leave(Name name, Reader reader) {
  idle_.erase(name);
  kept_.erase(name);
  const bool was_out = StepIn(name);
  const auto line = lines_.find(was_out ? Reader{} : reader);
  if (line != lines_.end() && line->second.erase(name) > 0 && line->second.empty()) lines_.erase(line);
  if (holders_.erase(name) > 0 || was_out) Admit();
}

void ReadPlaces::Admit() {
  while (true) {
    auto next = lines_.end();
    for (auto line = lines_.begin(); line != lines_.end(); ++line) {
      const bool older = next == lines_.end() || line->second.begin()->first < next->second.begin()->first;
      if (older && HasRoomFor(line->first)) next = line;
    }
    if (next == lines_.end()) return;
    const auto read = next->second.extract(next->second.begin());
    Give(read.key(), next->first);
    if (next->second.empty()) lines_.erase(next);
    read.mapped()();
  }
}

bool ReadPlaces::HasRoomFor(Reader reader) const {
  const auto held = [&](uint64_t Reader::*whose) -> size_t {
    const auto its = [&](const auto& holder) { return holder.second.*whose == reader.*whose; };
    return reader.*whose == 0 ? 0 : std::ranges::count_if(holders_, its);
  };
  const size_t free = kPlaces - holders_.size();
  const auto out = out_by_token_.find(reader.token);
  return held(&Reader::token) + (out == out_by_token_.end() ? 0 : out->second) < free &&
         held(&Reader::tenant) < 3 * free;
}

}  // namespace kvtarn::node
