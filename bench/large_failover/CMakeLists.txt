add_executable(large_failover bulk_loader.cc failover_trial.cc main.cc range_builder.cc)
target_link_libraries(large_failover PRIVATE zonestore_cli)
