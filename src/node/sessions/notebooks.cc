#include "node/sessions/notebooks.h"

#include <bit>
#include <cstring>

#include "base/key.h"
#include "base/log.h"

namespace kvtarn::node {
namespace {

constexpr uint64_t kFormat = 2;
// They add 8 bytes each to a heartbeat. A server that is still starting ignores the first heartbeats.
constexpr int kLatestEras = 16;
constexpr int kHeartbeatsWithEras = 8;

// The facts follow it.
struct Header {
  uint64_t digest;  // Of all that comes after it.
  uint64_t format;
  uint64_t version;
  uint64_t facts_version;
  uint64_t stamp;  // Format 1 lacks these two.
  uint64_t facts_stamp;
};
static_assert(std::endian::native == std::endian::little && sizeof(Header) == 48);

uint64_t DigestOf(std::string_view stored) {
  return Raw(HashNamespace(stored.substr(sizeof(Header::digest))));
}

bool HaveOneName(const auto& first, const auto& second) {
  return first.version() == second.version() && first.stamp() == second.stamp();
}

void FindLatestEras(wire::Notebook& notebook) {
  wire::FactsOutline outline;
  if (!outline.ParseFromString(notebook.facts())) return;
  for (auto era = outline.eras().rbegin(); era != outline.eras().rend(); ++era) {
    if (era->kept() > 0 && notebook.latest_eras_size() < kLatestEras) notebook.add_latest_eras(era->base());
  }
}

}  // namespace

std::string EncodeNotebook(const wire::Notebook& notebook) {
  const Header header{
      0, kFormat, notebook.version(), notebook.facts_version(), notebook.stamp(), notebook.facts_stamp()};
  std::string stored = std::string(sizeof header, '\0') + notebook.facts();
  std::memcpy(stored.data(), &header, sizeof header);
  const uint64_t digest = DigestOf(stored);
  std::memcpy(stored.data(), &digest, sizeof digest);
  return stored;
}

std::optional<wire::Notebook> DecodeNotebook(std::string_view stored) {
  Header header{};
  stored.copy(reinterpret_cast<char*>(&header), offsetof(Header, stamp));
  const size_t header_bytes = header.format == 1 ? offsetof(Header, stamp) : sizeof header;
  if (stored.size() < header_bytes || header.format > kFormat || header.digest != DigestOf(stored))
    return std::nullopt;
  std::memcpy(&header, stored.data(), header_bytes);
  wire::Notebook notebook;
  notebook.set_stamp(header.stamp);
  notebook.set_facts_stamp(header.facts_stamp);
  notebook.set_version(header.version);
  notebook.set_facts_version(header.facts_version);
  notebook.set_facts(std::string(stored.substr(header_bytes)));
  return notebook;
}

bool Notebooks::Found(std::string_view stored) {
  if (stored.empty()) return false;
  std::optional<wire::Notebook> found = DecodeNotebook(stored);
  if (!found) KVTARN_LOG(kWarn, "a notebook from before the restart cannot be read; going on without it");
  if (!found || std::ranges::any_of(unchecked_, [&](const auto& each) { return HaveOneName(each, *found); }))
    return false;
  FindLatestEras(unchecked_.emplace_back(*std::move(found)));
  return true;
}

void Notebooks::NoteBrokenConnection() { heartbeats_with_eras_ = kHeartbeatsWithEras; }

void Notebooks::Show(wire::Heartbeat& heartbeat) {
  const auto show = [&](const wire::Notebook& notebook, bool with_eras) {
    wire::Notebook& shown = *heartbeat.add_notebooks();
    shown.set_version(notebook.version());
    shown.set_facts_version(notebook.facts_version());
    shown.set_stamp(notebook.stamp());
    shown.set_facts_stamp(notebook.facts_stamp());
    if (with_eras) *shown.mutable_latest_eras() = notebook.latest_eras();
  };
  show(own_, heartbeats_with_eras_ > 0);
  heartbeats_with_eras_ = std::max(heartbeats_with_eras_ - 1, 0);
  for (const wire::Notebook& notebook : unchecked_) show(notebook, /*with_eras=*/true);
}

bool Notebooks::Hear(const Address& from, const wire::NotebookAnswer& answer, Outbox& outbox) {
  const auto found =
      std::ranges::find_if(unchecked_, [&](const auto& each) { return HaveOneName(each, answer); });
  const bool is_own = HaveOneName(answer, own_);
  if (answer.wanted()) {
    if (is_own || found != unchecked_.end()) *outbox.To(from).mutable_notebook() = is_own ? own_ : *found;
    return false;
  }
  const bool replaces = is_own && answer.has_next();
  if (replaces) {
    if (answer.next().facts_version() != own_.facts_version()) {
      own_ = answer.next();
      FindLatestEras(own_);
    }
    own_.set_stamp(answer.next().stamp());
    own_.set_version(answer.next().version());
    own_encoded_ = std::make_shared<const std::string>(EncodeNotebook(own_));
  }
  // Otherwise the drive's notebook would be replaced by one that knows less.
  if (found != unchecked_.end() && found->version() <= own_.version()) unchecked_.erase(found);
  return replaces && answer.was_lost();
}

std::string Notebooks::ToKeep() const {
  if (!all_checked()) return EncodeNotebook(unchecked_.front());
  return own_encoded_ ? *own_encoded_ : "";
}

}  // namespace kvtarn::node
