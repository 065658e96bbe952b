add_library(bulk_load STATIC bulk_loader.cc range_writer.cc)
# With -I, the script bench/compare would hide <compare>.
target_compile_options(bulk_load PUBLIC -iquote${PROJECT_SOURCE_DIR}/bench)
target_link_libraries(bulk_load PUBLIC zonestore_cli)
