# Compiles into `target` every .proto file under root/folder. Their headers are named from `root`.
function(kvtarn_protos target root folder)
  set(generated_root ${PROJECT_BINARY_DIR}/generated)
  file(MAKE_DIRECTORY ${generated_root})
  file(GLOB_RECURSE protos CONFIGURE_DEPENDS RELATIVE ${root} ${root}/${folder}/*.proto)
  foreach(proto IN LISTS protos)
    string(REGEX REPLACE "\\.proto$" ".pb" stem ${generated_root}/${proto})
    add_custom_command(
      OUTPUT ${stem}.cc ${stem}.h
      COMMAND protobuf::protoc --proto_path=${root} --cpp_out=${generated_root} ${proto}
      DEPENDS ${root}/${proto})
    target_sources(${target} PRIVATE ${stem}.cc)
  endforeach()
  target_include_directories(${target} SYSTEM PUBLIC ${generated_root})
endfunction()

# Makes the library kvtarn_NAME from every .cc and .proto file under src/NAME, linked to the other arguments.
function(kvtarn_part name)
  set(source_root ${PROJECT_SOURCE_DIR}/src)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${source_root}/${name}/*.cc)
  add_library(kvtarn_${name} STATIC ${sources})
  kvtarn_protos(kvtarn_${name} ${source_root} ${name})
  target_include_directories(kvtarn_${name} PUBLIC ${source_root} ${PROJECT_SOURCE_DIR}/include)
  target_link_libraries(kvtarn_${name} PUBLIC ${ARGN})
endfunction()
