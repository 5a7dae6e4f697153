#include "cli/command.h"

#include <absl/strings/str_cat.h>

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <cstdio>

#include "base/release.h"
#include "base/standard_error.h"
#include "cli/settings.h"
#include "kvtarn/client.h"
#include "net/refusal.h"

namespace kvtarn::cli {
namespace {

int ExitCodeOf(const absl::Status& status) {
  if (status.ok()) return 0;
  if (absl::IsNotFound(status)) return 1;
  if (absl::IsInvalidArgument(status)) return 2;
  if (net::IsOtherProtocol(status)) return 5;
  return absl::IsPermissionDenied(status) ? 4 : 3;
}

absl::Status RunCatching(const std::function<absl::Status()>& body) {
  try {
    return body();
  } catch (const Rejected& error) {
    return absl::PermissionDeniedError(error.what());
  } catch (const std::invalid_argument& error) {
    return absl::InvalidArgumentError(error.what());
  } catch (const std::system_error& error) {
    return absl::UnavailableError(error.what());
  } catch (const std::bad_alloc&) {
    return absl::ResourceExhaustedError("there is not enough memory for that");
  }
}

// Blanks the value of --token, so that process listings show it for an instant only.
void HideToken(int argc, char** argv) {
  const auto blank = [](char* text) { std::fill_n(text, std::strlen(text), '*'); };
  constexpr std::string_view kJoined = "--token=";
  for (int i = 1; i < argc; ++i) {
    if (std::string_view(argv[i]).starts_with(kJoined)) blank(argv[i] + kJoined.size());
    if (std::string_view(argv[i - 1]) == "--token") blank(argv[i]);
  }
}

}  // namespace

// Mirrors a tree of commands in CLI11, which splits the command line and writes the help.
class Parser {
 public:
  explicit Parser(Command& root) : app_(root.description_, root.name_) {
    app_.get_formatter()->column_width(34);
    app_.get_formatter()->label("REQUIRED", "");
    app_.set_version_flag("--version", root.name_ + " " KVTARN_VERSION);
    Mirror(root, app_);
  }

  int Execute(int argc, char** argv) {
    absl::Status status;
    try {
      app_.parse(argc, argv);
    } catch (const CLI::Success& help) {
      return app_.exit(help);
    } catch (const CLI::ParseError& error) {
      status = absl::InvalidArgumentError(absl::StrCat(error.what(), "\nSee --help."));
    }
    HideToken(argc, argv);

    const CLI::App* app = &app_;
    std::string title = app->get_name();
    while (!app->get_subcommands().empty()) {
      app = app->get_subcommands().front();
      title += " " + app->get_name();
    }
    Command& command = *commands_.at(app);
    if (const std::vector<std::string> rest = app->remaining();
        !command.body_ && !rest.empty() && !rest.front().starts_with("-")) {
      status = absl::InvalidArgumentError(absl::StrCat("unknown command '", rest.front(), "'\nSee --help."));
    }
    if (status.ok() && !command.body_) {
      std::fputs(app_.help().c_str(), stderr);
      return 2;
    }
    if (status.ok()) status = Fill(command, *app);
    if (status.ok()) status = RunCatching(command.body_);
    std::fflush(stdout);
    if (!status.message().empty()) WriteToStandardError(absl::StrCat(title, ": ", status.message(), "\n"));
    return ExitCodeOf(status);
  }

 private:
  void Mirror(Command& command, CLI::App& app) {
    commands_[&app] = &command;
    if (!command.footer_.empty()) app.footer(command.footer_ + "\n");
    app.require_subcommand(0, 1);
    for (Option& option : command.options_) {
      option.from_variable |= command.reads_settings_;
      if (option.from_variable) variables_.insert(VariableOf(option));
      Mirror(option, app);
    }
    for (Command& sub : command.subcommands_) Mirror(sub, *app.add_subcommand(sub.name_, sub.description_));
  }

  static void Mirror(const Option& option, CLI::App& app) {
    std::string help = option.help;
    if (option.required) {
      help += " (required)";
    } else if (!option.default_text.empty()) {
      help += " (default: " + option.default_text + ")";
    }
    if (option.kind == Option::Kind::kSwitch) {
      app.add_flag(option.name)->description(help);
      return;
    }
    CLI::Option* mirrored = app.add_option(option.name)->description(help);
    mirrored->multi_option_policy(CLI::MultiOptionPolicy::TakeAll);
    if (option.name.starts_with("-")) {
      mirrored->type_name(option.value_word);
    } else if (option.kind == Option::Kind::kList) {
      mirrored->expected(-1)->allow_extra_args();
    }
    if (option.required && !option.name.starts_with("-")) mirrored->required();
  }

  // Gives each option its value, from whichever source ranks first. Of repeated flags, the last wins.
  absl::Status Fill(Command& command, const CLI::App& app) const {
    absl::Status status;
    for (Option& option : command.options_) {
      for (const std::string& text : app.get_option(option.name)->results()) {
        status.Update(SetOption(option, text, option.name));
      }
    }
    if (command.reads_settings_) status.Update(CheckVariableNames(variables_));
    status.Update(ReadSettings(command.config_file_, OtherKeys::kRefuse, command.options_));
    for (const Option& option : command.options_) {
      if (option.required && !option.given) {
        status.Update(absl::InvalidArgumentError(absl::StrCat(option.name, " is required: ", option.help)));
      }
    }
    return status;
  }

  CLI::App app_;
  std::map<const CLI::App*, Command*> commands_;
  std::set<std::string> variables_;
};

Command& Command::Subcommand(std::string name, std::string description) {
  return subcommands_.emplace_back(std::move(name), std::move(description));
}

void Command::ReadsSettings() {
  reads_settings_ = true;
  Add("--config", config_file_, "A TOML file of settings, named as the flags are").Shown("FILE");
  Footer("A setting comes from its flag (--log-level), else its variable (KVTARN_LOG_LEVEL), else the file.");
}

absl::Status Command::ReadSettingsOfServer(const std::string& config_file) {
  for (Option& option : options_) option.FromVariable();
  return ReadSettings(config_file, OtherKeys::kPassOver, options_);
}

int Command::Execute(int argc, char** argv) { return Parser(*this).Execute(argc, argv); }

}  // namespace kvtarn::cli
