# Plug-ins for `kvtarn bench replay --store`. Only tools/compare builds them.
pkg_check_modules(embedded_python QUIET IMPORTED_TARGET python3-embed)

add_library(redis MODULE redis.cc)
target_link_libraries(redis PRIVATE kvtarn_bench)
set_target_properties(redis PROPERTIES PREFIX "")

if(embedded_python_FOUND)
  add_library(mooncake MODULE mooncake.cc)
  target_link_libraries(mooncake PRIVATE kvtarn_bench PkgConfig::embedded_python)
  set_target_properties(mooncake PROPERTIES PREFIX "")
endif()
