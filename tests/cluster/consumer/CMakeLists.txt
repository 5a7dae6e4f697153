# A project that knows kvtarn only as an installed package.
cmake_minimum_required(VERSION 3.25)
project(consumer CXX)
find_package(kvtarn REQUIRED)
add_executable(consumer consumer.cc)
target_link_libraries(consumer PRIVATE kvtarn::client)
