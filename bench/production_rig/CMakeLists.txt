add_executable(production_rig aged_dataset.cc aged_range.cc aged_zone.cc content_compressor.cc
  huge_page_prefault.cc iteration_probe.cc main.cc rig_traffic.cc stub_members.cc synthetic_drive.cc zone_file.cc
  ${PROJECT_SOURCE_DIR}/src/allocator.cc)
target_link_libraries(production_rig PRIVATE bulk_load)
