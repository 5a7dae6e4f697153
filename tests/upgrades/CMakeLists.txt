# The program as a later release might have it: its servers' protocol is 100 higher. Only the handshake reads that number.
set(version_file ${PROJECT_SOURCE_DIR}/src/wire/version.h)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${version_file})
file(READ ${version_file} versions)
string(REPLACE " kProtocolVersion = " " kProtocolVersion = 100 + " versions "${versions}")
file(CONFIGURE OUTPUT next/wire/version.h CONTENT "${versions}")

add_executable(kvtarn_next_protocol ${PROJECT_SOURCE_DIR}/src/main.cc ${PROJECT_SOURCE_DIR}/src/net/handshake.cc)
target_include_directories(kvtarn_next_protocol BEFORE PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/next)
target_link_libraries(kvtarn_next_protocol PRIVATE kvtarn_cli)
