#include "node/sessions/notebooks.h"

#include <bit>
#include <cstring>

#include "base/key.h"
#include "base/log.h"

namespace kvtarn::node {
namespace {

constexpr uint64_t kFormat = 1;

// The facts follow it.
struct Header {
  uint64_t digest;  // Of all that comes after it.
  uint64_t format;
  uint64_t version;
  uint64_t facts_version;
};
static_assert(std::endian::native == std::endian::little && sizeof(Header) == 32);

uint64_t DigestOf(std::string_view stored) {
  return Raw(HashNamespace(stored.substr(sizeof(Header::digest))));
}

}  // namespace

std::string EncodeNotebook(const wire::Notebook& notebook) {
  const Header header{0, kFormat, notebook.version(), notebook.facts_version()};
  std::string stored = std::string(sizeof header, '\0') + notebook.facts();
  std::memcpy(stored.data(), &header, sizeof header);
  const uint64_t digest = DigestOf(stored);
  std::memcpy(stored.data(), &digest, sizeof digest);
  return stored;
}

std::optional<wire::Notebook> DecodeNotebook(std::string_view stored) {
  Header header{};
  if (stored.size() < sizeof header) return std::nullopt;
  std::memcpy(&header, stored.data(), sizeof header);
  if (header.format != kFormat || header.digest != DigestOf(stored)) return std::nullopt;
  wire::Notebook notebook;
  notebook.set_version(header.version);
  notebook.set_facts_version(header.facts_version);
  notebook.set_facts(std::string(stored.substr(sizeof header)));
  return notebook;
}

bool Notebooks::Found(std::string_view stored) {
  if (stored.empty()) return false;
  std::optional<wire::Notebook> found = DecodeNotebook(stored);
  if (!found) KVTARN_LOG(kWarn, "a notebook from before the restart cannot be read; going on without it");
  if (!found || std::ranges::count(unchecked_, found->version(), &wire::Notebook::version) > 0) return false;
  unchecked_.push_back(*std::move(found));
  return true;
}

void Notebooks::Show(wire::Heartbeat& heartbeat) const {
  const auto show = [&](const wire::Notebook& notebook) {
    wire::Notebook& shown = *heartbeat.add_notebooks();
    shown.set_version(notebook.version());
    shown.set_facts_version(notebook.facts_version());
  };
  show(own_);
  std::ranges::for_each(unchecked_, show);
}

bool Notebooks::Hear(const Address& from, const wire::NotebookAnswer& answer, Outbox& outbox) {
  const auto found = std::ranges::find(unchecked_, answer.version(), &wire::Notebook::version);
  const bool is_own = answer.version() == own_.version();
  if (answer.wanted()) {
    if (is_own || found != unchecked_.end()) *outbox.To(from).mutable_notebook() = is_own ? own_ : *found;
    return false;
  }
  const bool replaces = is_own && answer.has_next();
  if (replaces) {
    if (answer.next().facts_version() != own_.facts_version()) own_ = answer.next();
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
