find_package(GTest REQUIRED)

# One program for each folder of unit/, which mirrors src/.
file(GLOB folders CONFIGURE_DEPENDS LIST_DIRECTORIES true RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/unit unit/*)
list(REMOVE_ITEM folders run)
foreach(part IN LISTS folders)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS unit/${part}/*.cc)
  add_executable(${part}_test ${sources})
  target_include_directories(${part}_test PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
  target_link_libraries(${part}_test PRIVATE kvtarn_${part} GTest::gmock GTest::gtest_main)
  add_test(NAME ${part} COMMAND ${part}_test)
endforeach()

add_subdirectory(sim)
add_subdirectory(upgrades)
if(KVTARN_SANITIZE MATCHES fuzzer)
  add_subdirectory(fuzz)
endif()
