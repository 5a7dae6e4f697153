find_package(Python 3.11 REQUIRED COMPONENTS Interpreter Development.Module)
execute_process(COMMAND ${Python_EXECUTABLE} -m nanobind --cmake_dir
                OUTPUT_VARIABLE nanobind_DIR OUTPUT_STRIP_TRAILING_WHITESPACE COMMAND_ERROR_IS_FATAL ANY)
find_package(nanobind CONFIG REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS native/*.cc)
nanobind_add_module(_native NOMINSIZE NOSTRIP NB_SUPPRESS_WARNINGS ${sources})
target_compile_options(nanobind-static PRIVATE -w)
target_link_libraries(_native PRIVATE kvtarn_client)
# An engine's process holds many libraries; keep our symbols out of their way.
target_link_options(_native PRIVATE LINKER:--exclude-libs,ALL)

add_custom_target(python_package)
add_dependencies(python_package _native kvtarn)

if(SKBUILD)
  install(TARGETS _native LIBRARY DESTINATION kvtarn)
  install(TARGETS kvtarn RUNTIME DESTINATION kvtarn/bin)
  return()
endif()

# For the test suites: the same package in the build folder, made of links, so that edits need no install.
set(package ${CMAKE_CURRENT_BINARY_DIR}/kvtarn)
set_target_properties(_native PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${package})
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
