# What `cmake --install` and the Debian package hold: the programs, the client as a shared library with a CMake
# package, and the systemd units.
include(GNUInstallDirs)
include(CMakePackageConfigHelpers)

# It exports only what include/kvtarn/client.h declares, so its users need none of our libraries' headers.
set(exports ${PROJECT_SOURCE_DIR}/cmake/client.exports)
add_library(client SHARED $<TARGET_OBJECTS:kvtarn_client>)
target_link_libraries(client PRIVATE kvtarn_near kvtarn_pack kvtarn_peer)
# It is never unloaded, since it has set the handler for `new`.
target_link_options(client PRIVATE LINKER:--version-script=${exports} LINKER:-z,nodelete)
target_compile_features(client INTERFACE cxx_std_20)
set_target_properties(client PROPERTIES OUTPUT_NAME kvtarn LINK_DEPENDS ${exports} VERSION ${PROJECT_VERSION}
                      SOVERSION 0.6)  # The last release that changed the binary interface.

set(package_folder ${CMAKE_INSTALL_LIBDIR}/cmake/kvtarn)
write_basic_package_version_file(kvtarn-config-version.cmake COMPATIBILITY SameMinorVersion)
install(TARGETS kvtarn kvtarn-bench)
install(TARGETS client EXPORT kvtarn INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(DIRECTORY include/kvtarn TYPE INCLUDE)
install(EXPORT kvtarn NAMESPACE kvtarn:: FILE kvtarn-config.cmake DESTINATION ${package_folder})
install(FILES ${PROJECT_BINARY_DIR}/kvtarn-config-version.cmake DESTINATION ${package_folder})
install(FILES deploy/systemd/kvtarn-meta.service deploy/systemd/kvtarn-node.service deploy/systemd/kvtarn-after@.target
        DESTINATION lib/systemd/system)
install(FILES deploy/systemd/kvtarn.sysusers DESTINATION lib/sysusers.d RENAME kvtarn.conf)
install(DIRECTORY deploy/monitoring TYPE DOC)
install(FILES LICENSE docs/monitoring.md docs/operations.md docs/settings.md deploy/systemd/meta.toml deploy/systemd/node.toml
        TYPE DOC)

# cpack --config build/release/CPackConfig.cmake
set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "The kvtarn authors")
set(CPACK_PACKAGE_DIRECTORY ${PROJECT_BINARY_DIR})
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${PROJECT_SOURCE_DIR}/deploy/systemd/postinst)
set(CPACK_DEBIAN_PACKAGE_SECTION database)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_SUGGESTS etcd-server)
set(CPACK_PACKAGE_DESCRIPTION "The servers, the operator's commands and the C++ client.")
include(CPack)
