# A conda environment on PATH has its own Abseil and Protobuf, which do not match the system's.
set(CMAKE_FIND_USE_SYSTEM_ENVIRONMENT_PATH OFF)

find_package(absl CONFIG REQUIRED)
find_package(Boost 1.81 CONFIG REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(Protobuf REQUIRED)
find_package(spdlog CONFIG REQUIRED)
find_package(Threads REQUIRED)
find_library(PROMETHEUS_LIBRARY prometheus-cpp-core REQUIRED)
find_library(IPSEC_MB_LIBRARY IPSec_MB REQUIRED)
find_library(MIMALLOC_LIBRARY mimalloc REQUIRED)
pkg_check_modules(SYSTEM_LIBRARIES REQUIRED IMPORTED_TARGET libisal liburing libutf8proc libxxhash pugixml)

add_library(zonestore_dependencies INTERFACE)
target_include_directories(zonestore_dependencies INTERFACE ${PROJECT_SOURCE_DIR}/src)
target_include_directories(zonestore_dependencies SYSTEM INTERFACE ${PROJECT_BINARY_DIR}/generated)
if(NOT ZONESTORE_SANITIZERS)
  target_link_libraries(zonestore_dependencies INTERFACE ${MIMALLOC_LIBRARY})
endif()
target_link_libraries(zonestore_dependencies INTERFACE
  absl::btree
  absl::strings
  absl::time
  Boost::headers
  ${IPSEC_MB_LIBRARY}
  OpenSSL::SSL
  PkgConfig::SYSTEM_LIBRARIES
  ${PROMETHEUS_LIBRARY}
  protobuf::libprotobuf-lite
  spdlog::spdlog
  Threads::Threads)
