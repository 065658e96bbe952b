find_package(GTest CONFIG REQUIRED)

add_library(zonestore_test_support INTERFACE)
target_include_directories(zonestore_test_support INTERFACE ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(zonestore_test_support INTERFACE GTest::gmock GTest::gtest_main)

# unit/<module>/ builds as <module>_test.
file(GLOB modules CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/unit unit/*)
foreach(module IN LISTS modules)
  file(GLOB sources CONFIGURE_DEPENDS unit/${module}/*.cc)
  add_executable(${module}_test ${sources})
  target_link_libraries(${module}_test PRIVATE zonestore_${module} zonestore_test_support)
  add_test(NAME ${module}_test COMMAND ${module}_test)
endforeach()
target_link_libraries(target_test PRIVATE zonestore_controller zonestore_segment)
target_link_libraries(controller_test PRIVATE zonestore_rebuild)

add_executable(file_drive_power_loss_test audit/file_drive_power_loss_test.cc)
target_link_libraries(file_drive_power_loss_test PRIVATE zonestore_drive zonestore_test_support)
add_test(NAME file_drive_power_loss_test COMMAND file_drive_power_loss_test)

# It erases devices, so only zns/test_zns.py runs it, in a virtual machine.
add_executable(zns_drive_test zns/zns_drive_test.cc unit/drive/drive_contract_test.cc)
target_link_libraries(zns_drive_test PRIVATE zonestore_drive zonestore_test_support)

add_subdirectory(simulation)

add_subdirectory(fuzz)
