// The subcommands of the one binary. Each file adds its own to the parser, with a callback that does the work
// and leaves through Exit if it fails.
#pragma once

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>

namespace kvtarn::cli {

int Main(int argc, char** argv);

}  // namespace kvtarn::cli
