add_executable(relay_benchmark relay_benchmark.cc)
target_link_libraries(relay_benchmark PRIVATE zonestore_http zonestore_protocol)

add_executable(roofline roofline.cc)

add_subdirectory(bulk_load)
add_subdirectory(index)
add_subdirectory(large_failover)
add_subdirectory(production_rig)
