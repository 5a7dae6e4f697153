// What an operator writes: a TOML file with every kind of value in it, the values alone, and pool.json.
#include "cli/settings.h"

#include "base/units.h"
#include "fuzz/target.h"
#include "launch/pool_file.h"
#include "net/socket.h"

namespace kvtarn::fuzz {

void Fuzz(std::string_view input) {
  if (const auto size = ParseSize(input)) FormatSize(*size);
  if (const auto duration = ParseDuration(input)) FormatDuration(*duration);
  net::ParseAddressList(input).IgnoreError();

  std::list<cli::Option> options;
  const auto parse = [](const std::string& text) {
    return ParseSize(text) || ParseDuration(text) ? absl::OkStatus() : net::ParseAddressList(text).status();
  };
  options.push_back({.name = "--memory", .set = parse});
  options.push_back({.name = "--insecure", .set = parse, .kind = cli::Option::Kind::kSwitch});
  options.push_back({.name = "--address", .set = parse, .kind = cli::Option::Kind::kList});
  const auto folder = EmptyFolder();
  WriteFile(folder / "pool.json", input);
  cli::ReadSettings(folder / "pool.json", cli::OtherKeys::kRefuse, options).IgnoreError();
  if (const auto pool = launch::LoadPoolFile(folder); pool.ok()) pool->address();
}

}  // namespace kvtarn::fuzz
