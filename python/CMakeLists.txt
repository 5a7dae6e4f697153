find_package(Python 3.11 REQUIRED COMPONENTS Interpreter Development.Module)

# It keeps to the limited C API, so one build serves Python 3.11 and all that follow.
file(GLOB sources CONFIGURE_DEPENDS native/*.cc)
Python_add_library(_native MODULE ${sources})
target_compile_definitions(_native PRIVATE Py_LIMITED_API=0x030B0000)
target_link_libraries(_native PRIVATE kvtarn_client)
# An engine's process holds many libraries; keep our symbols out of their way.
set(exports ${CMAKE_CURRENT_SOURCE_DIR}/native/module.exports)
target_link_options(_native PRIVATE LINKER:--version-script=${exports})
set_target_properties(_native PROPERTIES SUFFIX .abi3.so LINK_DEPENDS ${exports})

add_custom_target(python_package)
add_dependencies(python_package _native kvtarn)

if(SKBUILD)
  install(TARGETS _native LIBRARY DESTINATION kvtarn)
  install(TARGETS kvtarn kvtarn-bench RUNTIME DESTINATION kvtarn/bin)
  # For `kvtarn up` and local_pool(), which look for it beside the program.
  find_program(ETCD etcd REQUIRED)
  file(REAL_PATH ${ETCD} etcd)
  install(PROGRAMS ${etcd} DESTINATION kvtarn/bin RENAME etcd)
  return()
endif()

# For the test suites: the same package in the build folder, made of links, so that edits need no install.
set(package ${CMAKE_CURRENT_BINARY_DIR}/kvtarn)
set_target_properties(_native PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${package})
file(GLOB stale ${package}/_native.cpython-*)  # From an older checkout, and Python would prefer it.
file(REMOVE ${stale} ${package}/none)
file(MAKE_DIRECTORY ${package}/bin)
file(CREATE_LINK ../../../kvtarn ${package}/bin/kvtarn SYMBOLIC)
file(GLOB entries CONFIGURE_DEPENDS kvtarn/*)
list(FILTER entries EXCLUDE REGEX __pycache__)
foreach(entry IN LISTS entries)
  cmake_path(GET entry FILENAME name)
  cmake_path(RELATIVE_PATH entry BASE_DIRECTORY ${package})
  file(CREATE_LINK ${entry} ${package}/${name} SYMBOLIC)
endforeach()

# The C++ side of the speed comparison.
add_executable(restore_loop EXCLUDE_FROM_ALL ${PROJECT_SOURCE_DIR}/tests/python/speed/restore_loop.cc)
target_link_libraries(restore_loop PRIVATE kvtarn_client)

if(KVTARN_SANITIZE)
  find_package(Python 3.11 REQUIRED COMPONENTS Interpreter Development.Module Development.Embed)
  add_executable(sanitized_python sanitized_python.cc)
  target_link_libraries(sanitized_python PRIVATE Python::Python)
  # The sanitizers wrap the C++ runtime's functions, and must find them at start-up.
  target_link_options(sanitized_python PRIVATE LINKER:--no-as-needed)
  add_dependencies(python_package sanitized_python)
endif()
