# Sanitizer builds do not link mimalloc, which the memory measurement calls.
if(NOT ZONESTORE_SANITIZERS)
  add_executable(index_benchmark index_benchmark.cc)
  target_include_directories(index_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(index_benchmark PRIVATE zonestore_index)
endif()
