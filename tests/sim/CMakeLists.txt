file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_library(kvtarn_sim STATIC ${sources})
target_include_directories(kvtarn_sim PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(kvtarn_sim PUBLIC kvtarn_client kvtarn_launch kvtarn_meta kvtarn_node)

add_executable(sim_campaign campaign/main.cc)
target_link_libraries(sim_campaign PRIVATE kvtarn_sim)

file(GLOB scenarios CONFIGURE_DEPENDS scenarios/*.cc)
add_executable(sim_scenarios ${scenarios})
target_link_libraries(sim_scenarios PRIVATE kvtarn_sim GTest::gtest_main)
