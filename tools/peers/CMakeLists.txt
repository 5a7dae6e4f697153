# Plug-ins for `kvtarn bench replay --store`. Only tools/compare builds them.

# They are loaded into kvtarn, which allows no second copy of its protobuf messages, so they link no part.
function(kvtarn_plugin name)
  set(src ${PROJECT_SOURCE_DIR}/src)
  add_library(${name} MODULE ${name}.cc ${PROJECT_SOURCE_DIR}/bench/stores/lanes.cc ${PROJECT_SOURCE_DIR}/bench/blocking_io.cc
              ${src}/net/socket.cc)
  target_link_libraries(${name} PRIVATE kvtarn_base ${ARGN})
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR})
  set_target_properties(${name} PROPERTIES PREFIX "")
endfunction()

kvtarn_plugin(redis)

pkg_check_modules(embedded_python QUIET IMPORTED_TARGET python3-embed)
if(embedded_python_FOUND)
  kvtarn_plugin(mooncake PkgConfig::embedded_python)
endif()
