add_executable(large_failover failover_trial.cc main.cc range_builder.cc)
target_link_libraries(large_failover PRIVATE bulk_load)
