# Makes the library kvtarn_NAME from every .cc and .proto file under src/NAME, linked to the other arguments.
function(kvtarn_part name)
  set(source_root ${PROJECT_SOURCE_DIR}/src)
  set(generated_root ${PROJECT_BINARY_DIR}/generated)
  file(MAKE_DIRECTORY ${generated_root})
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${source_root}/${name}/*.cc)
  file(GLOB_RECURSE protos CONFIGURE_DEPENDS RELATIVE ${source_root} ${source_root}/${name}/*.proto)
  foreach(proto IN LISTS protos)
    string(REGEX REPLACE "\\.proto$" ".pb" stem ${generated_root}/${proto})
    add_custom_command(
      OUTPUT ${stem}.cc ${stem}.h
      COMMAND protobuf::protoc --proto_path=${source_root} --cpp_out=${generated_root} ${proto}
      DEPENDS ${source_root}/${proto})
    list(APPEND sources ${stem}.cc)
  endforeach()

  add_library(kvtarn_${name} STATIC ${sources})
  target_include_directories(kvtarn_${name} PUBLIC ${source_root} ${PROJECT_SOURCE_DIR}/include)
  target_include_directories(kvtarn_${name} SYSTEM PUBLIC ${generated_root})
  target_link_libraries(kvtarn_${name} PUBLIC ${ARGN})
endfunction()
