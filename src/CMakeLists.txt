include(${PROJECT_SOURCE_DIR}/cmake/optimization.cmake)

set(generated_directory ${PROJECT_BINARY_DIR}/generated)
file(MAKE_DIRECTORY ${generated_directory})
file(GLOB_RECURSE proto_files CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *.proto)
list(TRANSFORM proto_files REPLACE "(.+)\\.proto$" "${generated_directory}/\\1.pb.cc" OUTPUT_VARIABLE proto_sources)
list(TRANSFORM proto_sources REPLACE "\\.cc$" ".h" OUTPUT_VARIABLE proto_headers)
add_custom_command(
  OUTPUT ${proto_sources} ${proto_headers}
  COMMAND protobuf::protoc --cpp_out=lite:${generated_directory} ${proto_files}
  WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}
  DEPENDS ${proto_files})
add_library(zonestore_messages STATIC ${proto_sources})
target_link_libraries(zonestore_messages PUBLIC zonestore_dependencies)

# Builds the directory `name` as the library zonestore_<name>. The other arguments are the modules that it uses.
function(add_module name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${name}/*.cc)
  list(TRANSFORM ARGN PREPEND zonestore_)
  add_library(zonestore_${name} STATIC ${sources})
  target_link_libraries(zonestore_${name} PUBLIC ${ARGN})
endfunction()

add_module(base dependencies)
add_module(runtime base)
add_module(rpc runtime)
add_module(http runtime)
add_module(protocol rpc messages)
add_module(drive runtime)
add_module(format protocol)
add_module(policy protocol)
add_module(cluster policy http)
add_module(target cluster drive format)
target_link_libraries(zonestore_target PUBLIC absl::flat_hash_map)
add_module(segment cluster format)
add_module(index format)
add_module(recovery segment)
add_module(range index recovery)
add_module(lifecycle range)
add_module(events range)
add_module(maintenance events lifecycle)
add_module(quota range)
add_module(rebuild range)
add_module(controller cluster format)
add_module(gateway maintenance quota)
add_module(s3 gateway)
add_module(bench s3)
add_module(cli bench controller rebuild target)
# These modules serve no S3 request, and would only lengthen link-time optimization.
set_property(TARGET zonestore_bench zonestore_cli zonestore_controller zonestore_rebuild APPEND PROPERTY
  COMPILE_OPTIONS -fno-lto -Wno-unused-command-line-argument)
set_source_files_properties(cli/command_line.cc protocol/cluster_version.cc PROPERTIES
  COMPILE_DEFINITIONS ZONESTORE_VERSION="${PROJECT_VERSION}")

foreach(extension IN ITEMS css html js)
  file(READ cli/monitoring/web/status.${extension} status_${extension})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS cli/monitoring/web/status.${extension})
endforeach()
configure_file(cli/monitoring/web_assets.h.in ${generated_directory}/cli/monitoring/web_assets.h @ONLY)

add_executable(zonestore main.cc allocator.cc)
target_link_libraries(zonestore PRIVATE zonestore_cli)
target_link_options(zonestore PRIVATE ${ZONESTORE_LTO_LINK_OPTIONS})
