#include "meta/node_register.h"

#include "meta/control/stored.pb.h"

namespace kvtarn::meta {
namespace {

constexpr Duration kReadEvery = 5min;
constexpr size_t kMostCalls = 64;

}  // namespace

void NodeRegister::Tick(Instant now, bool may_add) {
  Recall();
  if (calls_ > 0) return;
  now >= next_read_ ? Read(now) : WriteChanges(may_add);
}

void NodeRegister::Read(Instant now) {
  ++calls_;
  archive_.List(prefix_, [this, now](const std::optional<std::vector<std::string>>& values) {
    --calls_;
    if (!values) return;
    next_read_ = now + kReadEvery;
    Take(*values);
    Recall();
  });
}

void NodeRegister::Take(const std::vector<std::string>& values) {
  Entries entries;
  for (const std::string& value : values) {
    stored::Node node;
    if (!node.ParseFromString(value)) continue;
    if (node.draining() && !archived_) earlier_drains_.push_back(node.name());
    entries[node.name()] = node.rack();
    if (!archived_ || !archived_->contains(node.name())) news_[node.name()] = node.rack();
  }
  archived_ = std::move(entries);
}

// The nodes themselves and the other servers know more, such as that one is restarting, so they go first.
void NodeRegister::Recall() {
  if (!fleet_.KnowsWhoIsAbsent()) return;
  for (const auto& [name, rack] : std::exchange(news_, {})) fleet_.Recall(name, rack);
}

void NodeRegister::WriteChanges(bool may_add) {
  for (uint32_t i = 0; i < fleet_.size() && calls_ < kMostCalls; ++i) {
    const Node& node = fleet_[NodeId{i}];
    if (!node.present() || node.retired) continue;
    const auto archived = archived_->find(node.name);
    if (archived == archived_->end() ? may_add : archived->second != node.rack) Write(node.name, node.rack);
  }
  for (const auto& [name, rack] : *archived_) {
    const std::optional<NodeId> id = fleet_.Find(name);
    const bool left = id ? fleet_[*id].retired : !news_.contains(name);
    if (left && calls_ < kMostCalls) Write(name, std::nullopt);
  }
}

// With no rack, it erases.
void NodeRegister::Write(const std::string& name, std::optional<std::string> rack) {
  Archive::Edit edit;
  if (rack) {
    stored::Node node;
    node.set_name(name);
    node.set_rack(*rack);
    edit = {.key = prefix_ + name, .value = node.SerializeAsString()};
  } else {
    edit = {.erase_from = prefix_ + name, .erase_to = prefix_ + name + '\0'};
  }
  ++calls_;
  archive_.Write(std::move(edit), [this, name, rack = std::move(rack)](bool written) {
    --calls_;
    if (!written) {
      next_read_ = Instant::min();  // It may have taken effect all the same.
    } else if (rack) {
      (*archived_)[name] = *rack;
    } else {
      archived_->erase(name);
    }
  });
}

}  // namespace kvtarn::meta
