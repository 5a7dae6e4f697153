#include "sim/removes.h"

namespace kvtarn::sim {

void Removes::ForgetSince(Time since) {
  for (auto& [key, removes] : removes_)
    std::erase_if(removes, [&](const Remove& remove) { return remove.confirmed_at >= since; });
}

void Removes::CheckShown(const Key& key, const ObjectFacts& object, Time asked_at) {
  for (const Remove& remove : removes_[key]) {
    if (remove.confirmed_at < asked_at && object.Predates(key, remove.began_at))
      scheduler_.Fail("removed", "object ", Raw(object.id), " has come back");
  }
}

}  // namespace kvtarn::sim
