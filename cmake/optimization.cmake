# Profile-guided and link-time optimization (journal/build-flags.md).
set(ZONESTORE_PROFILE use CACHE STRING "`use` optimizes with execution_counts.txt, `generate` instruments, `off` does neither")

if(NOT ZONESTORE_PROFILE STREQUAL off)
  # Otherwise the name of a function with internal linkage includes the path of the checkout.
  add_compile_options(-mllvm=-static-func-full-module-prefix=false)
endif()

if(ZONESTORE_PROFILE STREQUAL generate)
  add_compile_options(-fprofile-generate -mllvm=-disable-vp)
  add_link_options(-fprofile-generate)
elseif(ZONESTORE_PROFILE STREQUAL use)
  set(counts_file ${CMAKE_CURRENT_LIST_DIR}/execution_counts.txt)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${counts_file})
  # LLVM's text format has one field per line. The hash in the file name makes new counts recompile everything.
  file(STRINGS ${counts_file} functions REGEX "^[^#]")
  list(JOIN functions "\n" fields)
  string(REPLACE " " "\n" fields "${fields}")
  string(MD5 counts_hash "${fields}")
  set(profile ${PROJECT_BINARY_DIR}/profile/${counts_hash})
  if(NOT EXISTS ${profile}.profdata) # A concurrent clang-tidy may be reading it.
    file(WRITE ${profile}.proftext ":ir\n${fields}\n")
    execute_process(COMMAND llvm-profdata-19 merge ${profile}.proftext -o ${profile}.profdata COMMAND_ERROR_IS_FATAL ANY)
  endif()
  # A function whose control flow has changed is compiled without its counts, which needs no warning.
  # Ninja compiles in the build directory, and a relative path lets checkouts share ccache entries.
  add_compile_options(-fprofile-use=profile/${counts_hash}.profdata -mllvm=-disable-vp -Wno-backend-plugin)

  # Objects hold machine code too, so only `zonestore` pays for link-time optimization.
  add_compile_options(-flto=thin -ffat-lto-objects)
  set(ZONESTORE_LTO_LINK_OPTIONS -fuse-ld=lld -flto=thin -ffat-lto-objects
    LINKER:--thinlto-cache-dir=${PROJECT_BINARY_DIR}/lto-cache,--thinlto-cache-policy=cache_size_bytes=500m
    LINKER:-z,keep-text-section-prefix)
endif()
