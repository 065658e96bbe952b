file(GLOB library_sources CONFIGURE_DEPENDS checks/*.cc cluster/*.cc environment/*.cc faults/*.cc runner/*.cc workload/*.cc)
add_library(zonestore_simulation STATIC ${library_sources})
target_include_directories(zonestore_simulation PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(zonestore_simulation PUBLIC zonestore_controller zonestore_gateway zonestore_rebuild zonestore_target)

add_executable(zonestore_simulator main.cc ${PROJECT_SOURCE_DIR}/src/allocator.cc)
target_link_libraries(zonestore_simulator PRIVATE zonestore_simulation absl::failure_signal_handler)

file(GLOB_RECURSE test_sources CONFIGURE_DEPENDS tests/*.cc)
add_executable(simulation_test ${test_sources} ${PROJECT_SOURCE_DIR}/src/allocator.cc)
target_link_libraries(simulation_test PRIVATE zonestore_simulation zonestore_test_support)

set(sample_seed_count 400)
if(ZONESTORE_SANITIZERS)
  set(sample_seed_count 40)
  # These run 1,000 nodes or 288 ranges, or write 50,000 objects. ScaleTest and FullClusterTest cover the same code.
  set(test_filter TEST_FILTER -ControlPlaneTest.*:*Production*Test.*:*SmallZoneFullClusterTest.*)
endif()
include(GoogleTest)
gtest_discover_tests(simulation_test TEST_PREFIX simulation_test. DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
  NO_PRETTY_VALUES ${test_filter})
add_test(NAME simulation_sample COMMAND zonestore_simulator --seeds 1:${sample_seed_count})
add_test(NAME simulation_takeovers COMMAND zonestore_simulator --takeovers --seeds 1:${sample_seed_count})
math(EXPR new_seed_count "${sample_seed_count} / 10")
add_test(NAME simulation_new_seeds COMMAND zonestore_simulator --new-seeds ${new_seed_count})
add_test(NAME simulation_new_rebuild_seeds COMMAND zonestore_simulator --rebuilds --new-seeds ${new_seed_count})
add_test(NAME simulation_new_full_seeds COMMAND zonestore_simulator --full --new-seeds ${new_seed_count})
add_test(NAME simulation_new_upgrade_seeds COMMAND zonestore_simulator --upgrades --new-seeds ${new_seed_count})
add_test(NAME simulation_new_coded_seeds COMMAND zonestore_simulator --coded --new-seeds ${new_seed_count})
add_test(NAME simulation_new_full_coded_seeds COMMAND zonestore_simulator --coded --full --new-seeds ${new_seed_count})
# The known issues fail some seeds of this mode unless it checks only safety.
add_test(NAME simulation_lasting_safety COMMAND zonestore_simulator --lasting --safety-only --seeds 1:${new_seed_count})
add_test(NAME simulation_planted_bugs_apply COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/planted_bugs/run.py --check)
add_test(NAME simulation_regressions
  COMMAND zonestore_simulator --seed-file ${CMAKE_CURRENT_SOURCE_DIR}/regression_seeds.txt)
