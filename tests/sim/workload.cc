#include "sim/workload.h"

namespace kvtarn::sim {
namespace {

// A payload names its Put in this many bytes.
constexpr uint32_t kSmallestBytes = 8;

}  // namespace

Workload::Workload(World& world) : world_(world), dice_(world.scheduler), gap_(dice_.Spread(15ms, 150ms)) {
  const Settings& settings = world.settings;
  const uint64_t room =
      settings.nodes * settings.memory_bytes / settings.object_bytes / std::max(settings.replicas, 1u);
  const bool one_size = dice_.Chance(0.3);
  items_.resize(dice_.Between(2, 3 + 3 * room));
  if (dice_.Chance(0.25)) namespaces_ = Raw(kLimitedNamespace);
  roomy_quota_ = dice_.Chance(0.4);
  for (Item& item : items_) {
    item = world.NewItem(NamespaceId{dice_.Between(1, namespaces_)});
    if (!one_size) item.size_bytes = dice_.Between(kSmallestBytes, settings.object_bytes);
  }
  if (settings.group_keys > 0) GroupItems();
  if (settings.packs) ChooseLayouts();
  if (dice_.Chance(0.1)) {
    counterparts_.assign(2, world.NewItem());
    ++counterparts_[1].key.binding.low;
    world.history.ExpectCollisions(counterparts_[0].key.key);
  }

  // A run leaves out some kinds of call altogether, so that the rest get further.
  const auto add = [&](Action action, uint64_t most, double chance) {
    if (dice_.Chance(chance)) actions_.insert(actions_.end(), dice_.Between(1, most), action);
  };
  add(&Workload::Serve, 30, 1);
  add(&Workload::Get, 30, 0.7);
  add(&Workload::Lookup, 30, 0.7);
  add(&Workload::Prefetch, 15, 0.4);
  add(&Workload::Keep, 15, 0.4);
  add(&Workload::Publish, 20, 0.7);
  add(&Workload::Storm, 5, 0.5);
  add(&Workload::Remove, 6, 0.4);
  add(&Workload::Clear, 2, 0.2);
  if (namespaces_ == Raw(kLimitedNamespace)) {
    if (dice_.Chance(0.3)) max_age_ = dice_.Spread(100ms, 1s);
    add(max_age_ > 0s ? &Workload::SetMaxAge : &Workload::ChangeQuota, 6, 1);
  }
  if (max_age_ > 0s) {
    for (MetaHost& server : world.metas) server.counts_freezes = dice_.Chance(0.5);
    wrong_clock_ =
        dice_.Chance(0.7) ? static_cast<Process*>(&dice_.Pick(world.metas)) : &dice_.Pick(world.nodes);
    add(&Workload::SetWrongClock, 2, world.metas.size() + world.nodes.size() > 2 ? 0.6 : 0);
  }

  for (ClientHost& client : world.clients) {
    if (dice_.Chance(0.3))
      client.settings.replicas = static_cast<int>(dice_.Between(1, std::min(settings.nodes, 3u)));
    if (settings.shape.parities > 1 && client.settings.replicas == 0 && dice_.Chance(0.3))
      client.settings.parities = static_cast<int>(dice_.Between(1, 2));
    if (dice_.Chance(0.5)) client.settings.local_node = dice_.Pick(world.nodes).name();
    if (dice_.Chance(namespaces_ == Raw(kLimitedNamespace) ? 0.9 : 0.2))
      client.party = {.tenant = dice_.Between(1, 2), .token = 1 + client.index()};
    if (dice_.Chance(0.1)) client.keep_for = dice_.Spread(10ms, 60s);
    if (dice_.Chance(0.3)) client.wait = dice_.Spread(1ms, 1s);
    if (dice_.Chance(0.1)) client.endpoint_settings.most_connections = dice_.Between(2, 6);
    if (settings.group_keys > 0 && dice_.Chance(0.3))
      client.settings.most_run_bytes = settings.object_bytes / 2;
  }
}

// Most keys give way to a group of smaller ones. Some groups are too large for a node, and some span shards,
// as they do if those are no power of two.
void Workload::GroupItems() {
  for (const Item& item : std::exchange(items_, {})) {
    const auto keys = static_cast<uint32_t>(dice_.Between(1, world_.settings.group_keys));
    const uint32_t size_bytes = std::max(kLeastMemberBytes, item.size_bytes / (dice_.Chance(0.1) ? 1 : keys));
    std::vector<Item> group = world_.NewGroup(keys, size_bytes, item.key.key.name_space);
    if (dice_.Chance(0.1)) group.back().key.key.high += kShardBits + 1;
    items_.insert(items_.end(), group.begin(), group.end());
  }
}

// Writers disagree on the layout, and some have none.
void Workload::ChooseLayouts() {
  constexpr std::array<Layout, 3> kLayouts = {Layout{.block_tokens = 2, .row = 2},
                                              Layout{.planes = 2, .block_tokens = 4, .row = 2},
                                              Layout{.row = 3}};
  for (Item& item : items_) item.size_bytes -= item.size_bytes >= 256 ? item.size_bytes % 32 : 0;
  for (ClientHost& client : world_.clients) {
    if (dice_.Chance(0.8)) client.layout = dice_.Pick(kLayouts);
    if (dice_.Chance(0.6)) client.settings.staging_bytes = dice_.Between(1, 2 * world_.settings.object_bytes);
  }
}

void Workload::Arrive() {
  if (stopped_) return;
  ClientHost& client = dice_.Pick(world_.clients);
  if (client.running()) (this->*dice_.Pick(actions_))(client);
  // Calls come in bursts.
  dice_.After(dice_.Between(0s, dice_.Chance(0.4) ? 1ms : 2 * gap_), [this] { Arrive(); });
}

// Early keys are the hottest. Now and then two callers disagree on a key's size.
ClientHost::Items Workload::Prompt() {
  if (!counterparts_.empty() && !world_.calm && dice_.Chance(0.15)) return {dice_.Pick(counterparts_)};
  const size_t first = dice_.random().Below(dice_.Between(1, items_.size()));
  const bool grouped = world_.settings.group_keys > 0;
  const size_t most = std::min<size_t>(4 + world_.settings.group_keys, items_.size() - first);
  const size_t count = dice_.Chance(grouped ? 0.2 : 0.5) ? 1 : dice_.Between(1, most);
  ClientHost::Items prompt(items_.begin() + static_cast<int>(first),
                           items_.begin() + static_cast<int>(first + count));
  if (grouped && count > 2 && dice_.Chance(0.15)) prompt.erase(prompt.begin() + 1);
  if (dice_.Chance(0.1)) std::ranges::reverse(prompt);
  if (dice_.Chance(0.02)) prompt.push_back(prompt.front());
  if (dice_.Chance(0.03))
    prompt.back().size_bytes = dice_.Between(kSmallestBytes, world_.settings.object_bytes);
  return prompt;
}

Duration Workload::Timeout() {
  return dice_.Chance(0.15) ? dice_.Spread(200us, 200ms) : dice_.Between(200ms, 1500ms);
}

void Workload::MaybeCancel(ClientHost& client, CallId call) {
  if (dice_.Chance(0.05)) dice_.After(dice_.Spread(50us, 100ms), [&client, call] { client.Cancel(call); });
}

// The main job: restore what is cached, then publish the rest.
void Workload::Serve(ClientHost& client) {
  const ClientHost::Items prompt = Prompt();
  const auto publish_rest = [this, &client, prompt](const ReadResult& result) {
    if (result.count == prompt.size() || stopped_) return;
    client.Publish({prompt.begin() + static_cast<int>(result.count), prompt.end()}, Timeout(), [](auto) {});
  };
  MaybeCancel(client, client.Restore(prompt, Timeout(), publish_rest));
}

void Workload::Get(ClientHost& client) {
  ClientHost::Items items = Prompt();
  for (Item& item : items) item.size_bytes = 0;
  MaybeCancel(client, client.Restore(
                          items, Timeout(), [](auto) {}, /*past_gaps=*/true));
}

void Workload::Lookup(ClientHost& client) {
  MaybeCancel(client, client.Lookup(Prompt(), Timeout(), [](auto) {}));
}

void Workload::Prefetch(ClientHost& client) {
  if (world_.settings.near == Settings::Near::kByNode && dice_.Chance(0.5))
    return MaybeCancel(client, client.PrefetchNear(Prompt(), Timeout(), [](auto) {}));
  const auto terms = dice_.Chance(0.5) ? client::LookupTerms{wire::Lookup::PROBE, wire::Lookup::PREFETCH}
                                       : client::LookupTerms{wire::Lookup::LEASE, wire::Lookup::READ_AHEAD};
  MaybeCancel(client, client.Lookup(
                          Prompt(), Timeout(), [](auto) {}, terms));
}

void Workload::Keep(ClientHost& client) {
  const client::LookupTerms terms{.intent = wire::Lookup::KEEP,
                                  .keep_for = dice_.Chance(0.2) ? 0s : dice_.Spread(10ms, 600s)};
  MaybeCancel(client, client.Lookup(
                          Prompt(), Timeout(), [](auto) {}, terms));
}

void Workload::Publish(ClientHost& client) {
  MaybeCancel(client, client.Publish(Prompt(), Timeout(), [](auto) {}));
}

// Everybody wants one prompt at once.
void Workload::Storm(ClientHost&) {
  const ClientHost::Items prompt = Prompt();
  const bool writes = dice_.Chance(0.5);
  const ClientHost::Items read = prompt.front().key.grouped ? prompt : ClientHost::Items{prompt.front()};
  for (ClientHost& client : world_.clients) {
    if (writes) client.Publish(prompt, Timeout(), [](auto) {});
    for (int i = 0; !writes && i < 3; ++i) client.Restore(read, Timeout(), [](auto) {});
  }
}

// A Put that meets either of these may not learn its fate.
void Workload::Remove(ClientHost& client) {
  if (!world_.calm) client.Remove(Prompt().front().key.key, Timeout(), [](bool) {});
}

void Workload::Clear(ClientHost& client) {
  if (world_.calm) return;
  // As an engine does after a reset, it fills the namespace again, which gives a stray request something to
  // take. Now and then it clears again too, so that a request may be overtaken by many later ones.
  client.Clear(NamespaceId{dice_.Between(1, namespaces_)}, Timeout(), [this, &client](bool) {
    if (stopped_) return;
    Publish(client);
    if (dice_.Chance(0.5)) Clear(client);
  });
}

// A roomy quota is just what the tenant's objects can come to, so a server that counts anything twice is
// caught evicting for no reason.
void Workload::ChangeQuota(ClientHost&) {
  if (world_.calm) return;
  const uint64_t most = std::max<uint64_t>(world_.history.quotas().most_bytes(), 1);
  const uint64_t limit = roomy_quota_ ? most : dice_.Between(1, most);
  world_.SetQuota(dice_.Pick(world_.metas), dice_.Chance(0.1) ? 0 : limit);
}

void Workload::SetWrongClock(ClientHost&) {
  if (world_.calm || dice_.Chance(0.8)) return;
  wrong_clock_->wall_clock_error = dice_.Spread(1s, 24h) * (static_cast<int>(dice_.Between(0, 2)) - 1);
  dice_.Trace(wrong_clock_->name(), "'s wall clock is off by ", ToSeconds(wrong_clock_->wall_clock_error));
}

void Workload::SetMaxAge(ClientHost&) {
  if (!world_.calm) world_.SetMaxAge(dice_.Pick(world_.metas), max_age_);
}

}  // namespace kvtarn::sim
