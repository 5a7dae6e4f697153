# shellcheck shell=bash
# Shared by ./dev and the suites' scripts, which all run from the top of the tree.

say() { printf '\n== %s\n' "$*" >&2; }

fail() {
  echo "dev: $*" >&2
  exit 2
}

as_root() {
  if ((EUID == 0)); then "$@"; else sudo "$@"; fi
}

# locked NAME COMMAND...
# Runs the command once no other holds this tree's lock of that name.
locked() {
  mkdir -p build/locks
  (flock 9 && "${@:2}" 9>&-) 9>"build/locks/$1"
}

# Whether ./dev test has made this preset, or the wheel, for the test that asks. Hundreds of tests share one build.
is_built() { [[ " ${ALREADY_BUILT:-} " == *" $1 "* ]]; }

# Prints a number below 2^48 that changes whenever src/ does. Every fresh seed follows from it, so a run on the same
# sources tries the same seeds. TEST_SEED names another.
source_seed() {
  echo "${TEST_SEED:-$((16#$(find src -type f \( -name '*.cc' -o -name '*.h' -o -name '*.proto' \) -print0 |
    LC_ALL=C sort -z | xargs -0 sha256sum | sha256sum | cut -c1-12)))}"
}

has_packages() {
  local states
  states=$(dpkg-query -W -f='${db:Status-Status}\n' "$@" 2>/dev/null) && ! grep -qvx installed <<<"$states"
}

# Installs those of the named Debian packages that are missing.
need_packages() {
  command -v dpkg-query >/dev/null || fail "this script needs Debian 12 or 13; elsewhere, install the equivalents of: $*"
  has_packages "$@" || locked apt install_packages "$@"
}

install_packages() {
  local package missing=()
  for package in "$@"; do
    has_packages "$package" || missing+=("$package")
  done
  ((${#missing[@]} > 0)) || return 0
  say "Installing ${missing[*]}"
  local apt=(env DEBIAN_FRONTEND=noninteractive apt-get -qq -o DPkg::Lock::Timeout=300)
  as_root "${apt[@]}" update
  as_root "${apt[@]}" install -y --no-install-recommends "${missing[@]}" >/dev/null
}

need_build_packages() {
  local packages
  mapfile -t packages < <(grep -v '^#' tools/packages.txt)
  [[ $(uname -m) != x86_64 ]] || packages+=(libipsec-mb-dev)
  need_packages "${packages[@]}"
}

# build PRESET [TARGET...]
build() {
  is_built "$1" || locked "$1" run_ninja "$@"
}

run_ninja() {
  need_build_packages
  [[ $1 == release ]] || need_packages libgtest-dev libgmock-dev
  [[ -f build/$1/build.ninja ]] || cmake --preset "$1" --log-level=WARNING >&2
  local quiet=()
  [[ -t 2 ]] || quiet=(--quiet)
  [[ -f build/$1/.ninja_deps ]] || say "Compiling build/$1. The first time, this can take ten minutes on two cores"
  ninja -C "build/$1" -j "${CMAKE_BUILD_PARALLEL_LEVEL:-$(nproc)}" "${quiet[@]}" "${@:2}" >&2
}

# make_venv FOLDER REQUIREMENTS [PIP_ARGUMENT...]
make_venv() {
  need_packages python3-venv
  locked "${1##*/}" fill_venv "$@"
}

fill_venv() {
  local venv=$1 requirements=$2
  [[ -x $venv/bin/pip ]] || /usr/bin/python3 -m venv "$venv"
  if ! cmp -s "$requirements" "$venv/requirements.txt"; then
    say "Installing $requirements into $venv"
    "$venv/bin/pip" install --quiet --requirement "$requirements" "${@:3}"
    cp "$requirements" "$venv/requirements.txt"
  fi
}

# Leaves .venv with the tools that the tests and the linter use.
need_venv() { make_venv .venv tools/requirements.txt; }

# Helm, as a library, and Kubernetes's schemas are large, so they stay out of .venv. tests/harness/chart.py finds them.
need_chart_tools() {
  need_packages curl jq openssl
  make_venv .venv-chart tests/deploy/requirements.txt
}

# build_python_module PRESET
# Builds that preset's binary and Python package, without installing either. Then "$PYTHON" runs a Python that has
# this package and those of .venv.
build_python_module() {
  need_build_packages
  need_venv
  [[ $1 == release ]] || need_packages libgtest-dev libgmock-dev
  grep -qs '^KVTARN_PYTHON:BOOL=ON' "build/$1/CMakeCache.txt" ||
    locked "$1" cmake --preset "$1" --log-level=WARNING -DKVTARN_PYTHON=ON -DPython_EXECUTABLE="$PWD/.venv/bin/python" >&2
  build "$1" python_package
  export PYTHONPATH=$PWD/build/$1/python PYTHON=$PWD/.venv/bin/python
  if [[ -x build/$1/python/sanitized_python ]]; then
    PYTHONPATH+=:$("$PYTHON" -c 'import site; print(site.getsitepackages()[0])')
    PYTHON=$PWD/build/$1/python/sanitized_python
    # ThreadSanitizer guesses the size of a loaded module's thread variables, and a wrong guess ends the process.
    export TSAN_OPTIONS=suppressions=$PWD/tests/harness/tsan.supp:intercept_tls_get_addr=0:${TSAN_OPTIONS:-}
  fi
}

# choose_tests FOLDER WORKERS [PYTEST_ARGUMENT...]
# Sets the array `chosen` to pytest's arguments. If the first argument is a file or test of the folder, pytest runs
# only that, in one process.
choose_tests() {
  chosen=(--quiet "${@:3}")
  [[ ${3:-} == "$1"/* ]] || chosen=("$1" --numprocesses "$2" --dist worksteal "${chosen[@]}")
  TEST_SEED=$(source_seed)
  export TEST_SEED
}

# alone COMMAND...
# Gives the command a network, mounts, process ids and a /dev/shm of its own. Tests side by side otherwise take the
# ports and ids of each other's dead servers, and find memory that an earlier run's nodes have kept. Without the
# privilege for that, it shares the machine's.
alone() {
  need_packages iproute2
  local own=(unshare --net --mount --pid --fork --mount-proc --kill-child)
  if "${own[@]}" true 2>/dev/null; then
    # The `exit` keeps bash as process 1, which reaps the servers.
    "${own[@]}" bash -c 'ip link set lo up && mount -t tmpfs tmpfs /dev/shm && "$@"; exit' - "$@"
  else
    "$@"
  fi
}

# run_pool_tests PRESET FOLDER [PYTEST_ARGUMENT...]
# Runs tests that start pools through tests/harness. A pool is ten processes, so each gets four cores if it can.
# A sanitizer's report ends its process. It also fails the run, even if a test was about to kill that process.
run_pool_tests() {
  build_python_module "$1"
  local reports status=0
  reports=$(mktemp -d "$PWD/build/$1/reports-XXXXXX")
  local options=halt_on_error=1:log_path=$reports/report
  export ASAN_OPTIONS=$options:${ASAN_OPTIONS:-} UBSAN_OPTIONS=$options:print_stacktrace=1
  export TSAN_OPTIONS=$options:${TSAN_OPTIONS:-}
  choose_tests "$2" $((($(nproc) + 7) / 4)) "${@:3}"
  KVTARN_TEST_BINARY=$PWD/build/$1/kvtarn alone "$PYTHON" -m pytest --timeout 600 "${chosen[@]}" || status=$?
  if [[ -n $(ls "$reports") ]]; then
    head -n 60 "$reports"/*
    fail "the sanitizer's reports are in $reports"
  fi
  rmdir "$reports"
  return $status
}

# build_wheel FOLDER
# Leaves there a wheel that carries every library it needs, in place of any earlier one.
build_wheel() {
  need_build_packages
  need_venv
  say "Building the wheel into $1"
  rm -rf build/plain-wheel "$1"/kvtarn-*.whl
  # With CI set, scikit-build-core waits 20 s for CMake's version, not 5. A whole run builds this in idle time.
  CI=1 .venv/bin/pip wheel --quiet --no-deps --wheel-dir build/plain-wheel .
  PATH=$PWD/.venv/bin:$PATH python tools/portable_wheel.py build/plain-wheel/*.whl "$1"
}

# Leaves the wheel in build/tested-wheel, and what pip installs from it in build/installed.
install_tested_wheel() {
  ! is_built wheel || return 0
  build_wheel build/tested-wheel
  rm -rf build/installed
  .venv/bin/pip install --quiet --no-index --target build/installed build/tested-wheel/*.whl
}

install_python_package() {
  need_build_packages
  need_venv
  say "Installing the Python package into .venv"
  .venv/bin/pip install --quiet .
}
