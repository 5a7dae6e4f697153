# Runs clang-tidy beside the compiler, so that ninja checks again only the files that a change can affect.
set(checks ${PROJECT_SOURCE_DIR}/.clang-tidy)
# With their hash in the command, a change to the checks affects every file.
file(MD5 ${checks} checks_hash)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${checks})
# The compile commands are GCC's, and Asio 1.22 does not see that Clang has coroutines.
set(flags -DKVTARN_CHECKS=${checks_hash} -Wno-unknown-warning-option -Wno-error -DASIO_HAS_CO_AWAIT -DASIO_HAS_STD_COROUTINE)
list(TRANSFORM flags PREPEND --extra-arg=)
set(CMAKE_CXX_CLANG_TIDY ${KVTARN_CLANG_TIDY} --quiet --allow-no-checks ${flags})
file(WRITE ${PROJECT_BINARY_DIR}/generated/.clang-tidy "Checks: '-*'\n")
