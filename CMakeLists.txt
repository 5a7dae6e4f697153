cmake_minimum_required(VERSION 3.25)
project(kvtarn VERSION 0.3.0 DESCRIPTION "A shared cache for attention state" LANGUAGES CXX)

option(KVTARN_TESTS "Build the unit tests and the simulator" OFF)
option(KVTARN_PYTHON "Build the Python package" OFF)
option(KVTARN_PROBES "Compile in branch marks and deliberate bugs; never for production" OFF)
set(KVTARN_SANITIZE "" CACHE STRING "A list for -fsanitize=")
set(KVTARN_CLANG_TIDY "" CACHE FILEPATH "A clang-tidy to run on every source")

include(cmake/compiler.cmake)
include(cmake/libraries.cmake)
include(cmake/parts.cmake)
include(cmake/status_page.cmake)
if(KVTARN_CLANG_TIDY)
  include(cmake/tidy.cmake)
endif()

# The parts, from the bottom up. Each may use only those that it names.
kvtarn_part(base absl::cleanup absl::statusor absl::strings absl::str_format absl::flat_hash_map absl::flat_hash_set absl::btree
            OpenSSL::Crypto PkgConfig::xxhash spdlog::spdlog)
kvtarn_part(wire kvtarn_base protobuf::libprotobuf)
kvtarn_part(net kvtarn_wire absl::statusor OpenSSL::SSL Threads::Threads)
kvtarn_part(peer kvtarn_net)
kvtarn_part(client kvtarn_peer)
kvtarn_part(node kvtarn_peer PkgConfig::uring SQLite::SQLite3)
kvtarn_part(meta kvtarn_net CURL::libcurl nlohmann_json::nlohmann_json)
kvtarn_part(launch kvtarn_meta nlohmann_json::nlohmann_json)
kvtarn_part(monitor kvtarn_launch Boost::headers PkgConfig::prometheus)
kvtarn_part(bench kvtarn_client kvtarn_launch nlohmann_json::nlohmann_json)
kvtarn_part(cli kvtarn_client kvtarn_meta kvtarn_monitor kvtarn_node CLI11::CLI11 PkgConfig::toml WITHOUT /cli/bench_)

add_executable(kvtarn src/main.cc)
target_link_libraries(kvtarn PRIVATE kvtarn_cli)

# The benchmarks are a program of their own, so that a server does not carry them. `kvtarn bench` runs it.
file(GLOB bench_commands CONFIGURE_DEPENDS src/cli/bench_*.cc)
add_executable(kvtarn-bench src/bench_main.cc ${bench_commands})
target_link_libraries(kvtarn-bench PRIVATE kvtarn_bench kvtarn_cli)
add_dependencies(kvtarn kvtarn-bench)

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
