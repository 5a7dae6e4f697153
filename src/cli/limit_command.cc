#include "cli/limit_command.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>

#include "base/namespaces.h"
#include "base/status.h"
#include "cli/patterns.h"
#include "cli/table.h"

namespace kvtarn::cli {
namespace {

constexpr Duration kServerPatience = 2s;

}  // namespace

void LimitCommand::AddPattern(Command& command) {
  command.Add("PREFIX", pattern_, "A prefix and a *, as in 'chat/*'; or one namespace's name");
}

void LimitCommand::AddFlagsAndRun(Command& command) {
  AddPoolFlags(command, pool_);
  command.Add("--remove", remove_, "Take its limit away");
  command.Add("--json", json_, "For scripts");
  command.Add("--timeout", timeout_, "Give up after this long");
  command.Run([this] { return Run(); });
}

void LimitCommand::WarnIfOneNamespace() const {
  if (!IsPrefixPattern(pattern_))
    absl::PrintF("That is one namespace. For a whole tenant, write '%s/*'.\n", Printable(TenantOf(pattern_)));
}

absl::Status LimitCommand::Run() {
  const auto bad = [](const auto&... words) { return absl::InvalidArgumentError(absl::StrCat(words...)); };
  const bool changes = remove_ || HasValue();
  if (remove_ && HasValue()) return bad("give a ", words_.value, " or --remove, not both");
  if (changes && pattern_.empty())
    return bad("say whose ", words_.limit, ", as in `kvtarn ", words_.command, " 'chat/*' ", words_.example,
               "`");
  if (changes && json_) return bad("--json is only for showing ", words_.limit, "s");
  if (pattern_.empty()) pattern_ = "*";
  KVTARN_TRY(CheckPattern(pattern_));
  KVTARN_TRY(Resolve(pool_));
  return changes ? Change() : Show();
}

absl::Status LimitCommand::Change() const {
  if (ScopeOf(pool_).level != Scope::Level::kPool)
    return absl::PermissionDeniedError("only the pool's own token may change a " + words_.limit);
  const net::Identity identity = pool_.identity();
  const absl::StatusOr<wire::ShardMap> map = launch::AskForMap(pool_.address, identity, kServerPatience);
  KVTARN_TRY(map.status());
  const auto before = launch::ListNamespaces(pool_.address, identity, pattern_, kServerPatience);
  KVTARN_TRY(before.status());
  if (remove_ && !IsSet(*before) && before->omission.empty()) {
    return absl::NotFoundError(absl::StrCat("'", Printable(pattern_), "' has no ", words_.limit, "; `kvtarn ",
                                            words_.command, "` lists those that do"));
  }
  return Set(*map, identity, *before);
}

absl::Status LimitCommand::Show() const {
  const absl::StatusOr<net::Identity> identity = IdentityToRead(pool_, pattern_);
  KVTARN_TRY(identity.status());
  const auto listing = launch::ListNamespaces(pool_.address, *identity, pattern_, kServerPatience);
  KVTARN_TRY(listing.status());
  const Shown shown = Describe(*listing);
  if (json_) {
    absl::PrintF("%s\n", shown.json.dump(2, ' ', false, nlohmann::ordered_json::error_handler_t::replace));
  } else if (shown.json.empty()) {
    absl::PrintF("There is no %s within '%s'.\n", words_.limit, Printable(pattern_));
  } else {
    absl::PrintF("%s", FormatTable(shown.rows));
  }
  return listing->omission.empty() ? absl::OkStatus() : absl::UnavailableError(listing->omission);
}

}  // namespace kvtarn::cli
