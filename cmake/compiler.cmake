set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -DNDEBUG")

# GCC 12 builds all but the fuzzers, and its warnings are errors. It reports -Wrestrict for ordinary std::string
# appends (its bug 105329), and -Wmaybe-uninitialized for every move of an absl::InlinedVector.
add_compile_options(-Wall -Wextra -Wshadow $<$<CXX_COMPILER_ID:GNU>:-Werror> -Wno-missing-field-initializers
                    $<$<CXX_COMPILER_ID:GNU>:-Wno-restrict> $<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized>
                    -fno-omit-frame-pointer)
add_compile_definitions($<$<BOOL:${KVTARN_PROBES}>:KVTARN_PROBES>)
# In a header and not a flag, so that two releases share in ccache every file that they have in common.
file(CONFIGURE OUTPUT generated/base/release.h CONTENT "#pragma once\n#define KVTARN_VERSION \"${PROJECT_VERSION}\"\n")

if(CMAKE_CXX_COMPILER_ID STREQUAL Clang)
  # Asio 1.22 does not see that Clang has coroutines.
  add_compile_definitions(ASIO_HAS_CO_AWAIT ASIO_HAS_STD_COROUTINE)
endif()

if(KVTARN_SANITIZE)
  add_compile_options(-fsanitize=${KVTARN_SANITIZE} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${KVTARN_SANITIZE})
  # ThreadSanitizer does not model fences. Asio's only repeat what its mutex gives.
  add_compile_definitions(ASIO_DISABLE_FENCED_BLOCK)
endif()
if(KVTARN_SANITIZE MATCHES fuzzer)
  set_source_files_properties(${PROJECT_SOURCE_DIR}/src/base/probe.cc PROPERTIES COMPILE_DEFINITIONS KVTARN_FUZZING)
endif()
if(KVTARN_SANITIZE MATCHES ^address)
  # GCC then inlines the operator new of an Asio coroutine, but not its operator delete, and calls them mismatched.
  add_compile_options(-Wno-mismatched-new-delete)
endif()
if(KVTARN_SANITIZE STREQUAL thread)
  # This macro changes the layout of protobuf's maps, which must match Debian's library. libstdc++ still has to know.
  add_compile_options(-U__SANITIZE_THREAD__ -D_GLIBCXX_TSAN=1)
endif()

find_program(CCACHE ccache)
if(CCACHE)
  # ccache tells locales apart, and where none is set, Python sets LC_CTYPE: pip's build would then share nothing.
  set(CMAKE_CXX_COMPILER_LAUNCHER env -u LC_CTYPE CCACHE_BASEDIR=${PROJECT_SOURCE_DIR} CCACHE_NOHASHDIR=1 ${CCACHE})
endif()

find_program(MOLD mold)
if(MOLD)
  add_link_options(-fuse-ld=mold -Wl,--gc-sections)
endif()
