# The benchmarks are a program of their own, so that a server does not carry them. `kvtarn bench` runs it.
file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
file(GLOB commands CONFIGURE_DEPENDS cli/*.cc)
list(REMOVE_ITEM sources ${commands})

add_library(kvtarn_bench STATIC ${sources})
kvtarn_protos(kvtarn_bench ${PROJECT_SOURCE_DIR} bench)
target_include_directories(kvtarn_bench PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(kvtarn_bench PUBLIC kvtarn_client kvtarn_launch kvtarn_node Boost::headers nlohmann_json::nlohmann_json)

add_executable(kvtarn-bench ${commands})
target_link_libraries(kvtarn-bench PRIVATE kvtarn_bench kvtarn_cli)
set_target_properties(kvtarn-bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
add_dependencies(kvtarn kvtarn-bench)
