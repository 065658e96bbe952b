cmake_minimum_required(VERSION 3.25)
project(zonestore VERSION 0.1.0 LANGUAGES CXX)

if(NOT CMAKE_CXX_COMPILER_ID STREQUAL "Clang" OR CMAKE_CXX_COMPILER_VERSION VERSION_LESS 19)
  message(FATAL_ERROR "ZoneStore requires Clang 19 or later (g++ 12 miscompiles coroutines). Run scripts/build.")
endif()

set(ZONESTORE_SANITIZERS "" CACHE STRING "Value of -fsanitize=; empty for none")
option(BUILD_TESTING "Build the tests" ON)

set(CMAKE_CXX_STANDARD 23)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_SCAN_FOR_MODULES OFF)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
add_compile_options(-Wall -Wextra -Werror -Wno-missing-designated-field-initializers -fno-omit-frame-pointer)
# Debian builds Abseil with the name mangling of Clang 17.
add_compile_options(-fclang-abi-compat=17)
if(ZONESTORE_SANITIZERS)
  add_compile_options(-fsanitize=${ZONESTORE_SANITIZERS} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${ZONESTORE_SANITIZERS})
endif()

include(cmake/dependencies.cmake)
add_subdirectory(src)
if(BUILD_TESTING)
  enable_testing()
  add_subdirectory(tests)
  add_subdirectory(bench)
endif()
