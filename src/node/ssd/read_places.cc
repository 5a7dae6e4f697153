#include "node/ssd/read_places.h"

#include <algorithm>

namespace kvtarn::node {

bool ReadPlaces::Take(Name name, Reader reader, const Wake& wake) {
  idle_.erase(name);
  if (holders_.contains(name)) return true;
  if (HasRoomFor(reader)) return holders_.emplace(name, reader).second;
  lines_[reader].try_emplace(name, wake);
  return false;
}

bool ReadPlaces::Idle(Name name) { return idle_.size() < kMostIdle && idle_.insert(name).second; }

void ReadPlaces::Leave(Name name, Reader reader) {
  idle_.erase(name);
  if (holders_.erase(name) == 0) {
    const auto line = lines_.find(reader);
    if (line != lines_.end() && line->second.erase(name) > 0 && line->second.empty()) lines_.erase(line);
    return;
  }
  while (true) {
    auto next = lines_.end();
    for (auto line = lines_.begin(); line != lines_.end(); ++line) {
      const bool older = next == lines_.end() || line->second.begin()->first < next->second.begin()->first;
      if (older && HasRoomFor(line->first)) next = line;
    }
    if (next == lines_.end()) return;
    const auto read = next->second.extract(next->second.begin());
    holders_.emplace(read.key(), next->first);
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
  return held(&Reader::token) < free && held(&Reader::tenant) < 3 * free;
}

}  // namespace kvtarn::node
