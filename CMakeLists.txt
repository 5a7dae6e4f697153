cmake_minimum_required(VERSION 3.25)
project(kvtarn VERSION 0.7.0 DESCRIPTION "A shared cache for attention state" LANGUAGES CXX)

# Gives the unit tests and the simulator. Off, since they need GoogleTest and more time to build (not
# measured), and a pool runs without them. Turn it on to test a change, as the preset `check` does. No journal
# entry covers the option; journal/bugs/early.md says what each kind of test has found.
option(KVTARN_TESTS "Build the unit tests and the simulator" OFF)
# Gives the Python client and the engines' adapters; there is no gain to measure. Off, since it needs Python's
# headers, and servers and C++ clients do not. Turn it on to work on the package; building a wheel does so by
# itself. No journal entry covers the option; journal/packaging.md covers the package.
option(KVTARN_PYTHON "Build the Python package" OFF)
# Lets tests check invariants, see which rare branches they reach, and prove that they catch planted bugs (30
# of 32 in 2,000 simulated runs). Off, since a variable can then switch on such a bug. Turn it on only for
# tests, as the preset `check` does. See journal/simulator.md.
option(KVTARN_PROBES "Compile in branch marks and deliberate bugs; never for production" OFF)
# Finds memory errors, undefined behaviour and races: so far undefined behaviour under the fuzzers, and
# nothing in real pools. Off, since it slows the programs (by how much was not measured) and stops them at the
# first report. Turn it on after a change to threads, buffers or parsing, with the presets `asan`, `tsan` and
# `fuzz`. See journal/fuzzing.md.
set(KVTARN_SANITIZE "" CACHE STRING "A list for -fsanitize=")

include(cmake/compiler.cmake)
include(cmake/libraries.cmake)
include(cmake/parts.cmake)
include(cmake/status_page.cmake)

# The parts, from the bottom up. Each may use only those that it names.
kvtarn_part(base absl::cleanup absl::cord absl::statusor absl::strings absl::str_format absl::flat_hash_map absl::flat_hash_set absl::btree
            OpenSSL::Crypto PkgConfig::isal PkgConfig::xxhash spdlog::spdlog)
kvtarn_part(pack kvtarn_base)
kvtarn_part(wire kvtarn_base protobuf::libprotobuf)
kvtarn_part(net kvtarn_wire absl::statusor OpenSSL::SSL Threads::Threads ${IPSEC_MB})
# Asio then allocates with `new`, whose failures a client can handle (src/base/memory_reserve.h).
target_compile_definitions(kvtarn_net PUBLIC ASIO_DISABLE_STD_ALIGNED_ALLOC)
kvtarn_part(peer kvtarn_net)
kvtarn_part(near kvtarn_net)
kvtarn_part(client kvtarn_near kvtarn_pack kvtarn_peer)
kvtarn_part(node kvtarn_near kvtarn_pack kvtarn_peer PkgConfig::uring SQLite::SQLite3)
kvtarn_part(meta kvtarn_net CURL::libcurl nlohmann_json::nlohmann_json)
kvtarn_part(launch kvtarn_meta nlohmann_json::nlohmann_json)
kvtarn_part(monitor kvtarn_launch Boost::headers PkgConfig::prometheus)
kvtarn_part(cli kvtarn_client kvtarn_meta kvtarn_monitor kvtarn_node CLI11::CLI11 PkgConfig::toml)

add_executable(kvtarn src/main.cc)
target_link_libraries(kvtarn PRIVATE kvtarn_cli)

add_subdirectory(bench)
add_subdirectory(tools/peers EXCLUDE_FROM_ALL)

if(KVTARN_PYTHON)
  add_subdirectory(python)
endif()

if(NOT SKBUILD)
  include(cmake/install.cmake)
endif()

if(KVTARN_TESTS)
  enable_testing()
  add_subdirectory(tests)
endif()
