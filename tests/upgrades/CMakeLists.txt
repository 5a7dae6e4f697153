# The program as a later release might have it: its servers' protocol is 100 higher. Only the handshake reads that number.
set(version_file ${PROJECT_SOURCE_DIR}/src/wire/version.h)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${version_file})
file(READ ${version_file} versions)
string(REPLACE " kProtocolVersion = " " kProtocolVersion = 100 + " versions "${versions}")
file(CONFIGURE OUTPUT next/wire/version.h CONTENT "${versions}")

add_executable(kvtarn_next_protocol ${PROJECT_SOURCE_DIR}/src/main.cc ${PROJECT_SOURCE_DIR}/src/net/handshake.cc)
target_include_directories(kvtarn_next_protocol BEFORE PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/next)
target_link_libraries(kvtarn_next_protocol PRIVATE kvtarn_cli)

# The same, with a later format of kept memory too.
set(image_file ${PROJECT_SOURCE_DIR}/src/node/shell/memory/memory_image.cc)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${image_file})
file(READ ${image_file} image)
string(REPLACE " kFormat = " " kFormat = 100 + " image "${image}")
file(CONFIGURE OUTPUT next/memory_image.cc CONTENT "${image}" @ONLY)

add_executable(kvtarn_next_format ${PROJECT_SOURCE_DIR}/src/main.cc ${PROJECT_SOURCE_DIR}/src/net/handshake.cc
                                  ${CMAKE_CURRENT_BINARY_DIR}/next/memory_image.cc)
target_include_directories(kvtarn_next_format BEFORE PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/next)
target_link_libraries(kvtarn_next_format PRIVATE kvtarn_cli)
