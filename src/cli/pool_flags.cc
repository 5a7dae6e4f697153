#include "cli/pool_flags.h"

#include <absl/strings/ascii.h>

#include "base/files.h"
#include "launch/pool_file.h"
#include "net/socket.h"

namespace kvtarn::cli {

void AddTokenFlags(Command& command, std::string& token, std::string* token_file) {
  // The two are one setting, so the first source that gives either wins.
  const auto take = [&token](const std::string& text) {
    if (token.empty()) token = text;
    return absl::OkStatus();
  };
  const auto read = [&token, token_file](const std::string& path) {
    if (!token.empty()) return absl::OkStatus();
    const absl::StatusOr<std::string> text = ReadFile(path);
    if (!text.ok()) return text.status();
    if (token_file != nullptr) *token_file = path;
    token = std::string(absl::StripAsciiWhitespace(*text));
    return token.empty() ? absl::InvalidArgumentError(path + " is empty") : absl::OkStatus();
  };
  command
      .AddCustom({"--token", "The pool's secret; a variable or a file hides it better", "SECRET", "", take})
      .FromVariable();
  command.AddCustom({"--token-file", "A file that holds the token", "FILE", "", read}).FromVariable();
}

Option& AddAddressList(Command& command, std::string name, std::string& addresses, std::string help) {
  return command.AddCustom({name, help, "HOST:PORT[,...]", addresses, [&addresses](const std::string& text) {
                              addresses = text;
                              return net::ParseAddressList(text).status();
                            }});
}

void AddPoolFlags(Command& command, PoolFlags& flags) {
  command.Add("--dir", flags.dir, "The folder of a pool that `kvtarn up` started").Shown("DIR");
  AddAddressList(command, "--address", flags.address, "Any of the pool's metadata servers").FromVariable();
  AddTokenFlags(command, flags.token);
}

void AddKey(Command& command, std::string& key, std::string& name_space) {
  command.Add("KEY", key, "Up to 512 bytes").Required();
  command.Add("--namespace", name_space, "The key's namespace").Shown("NAME");
}

absl::Status Resolve(PoolFlags& flags) {
  if (!flags.names_a_pool()) {
    return absl::InvalidArgumentError("say which pool, with --dir DIR or --address HOST:PORT[,...]");
  }
  if (flags.dir.empty()) return absl::OkStatus();
  const absl::StatusOr<launch::PoolFile> pool = launch::LoadPoolFile(flags.dir);
  if (!pool.ok()) return pool.status();
  flags.address = pool->address();
  if (flags.token.empty()) flags.token = pool->spec.token;
  return absl::OkStatus();
}

}  // namespace kvtarn::cli
