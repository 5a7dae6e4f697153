# Plug-ins for `kvtarn bench replay --store`. Only tools/compare builds them.

# They are loaded into kvtarn, which allows no second copy of its protobuf messages, so they link no part.
function(kvtarn_plugin name)
  set(src ${PROJECT_SOURCE_DIR}/src)
  add_library(${name} MODULE ${name}.cc ${src}/bench/stores/lanes.cc ${src}/bench/blocking_io.cc
              ${src}/net/socket.cc)
  target_link_libraries(${name} PRIVATE kvtarn_base ${ARGN})
  set_target_properties(${name} PROPERTIES PREFIX "")
endfunction()

kvtarn_plugin(redis)

pkg_check_modules(embedded_python QUIET IMPORTED_TARGET python3-embed)
if(embedded_python_FOUND)
  kvtarn_plugin(mooncake PkgConfig::embedded_python)
endif()
