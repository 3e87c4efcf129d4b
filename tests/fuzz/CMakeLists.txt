# libFuzzer cannot be combined with ThreadSanitizer.
if(RIDGE_SANITIZER MATCHES "thread")
  return()
endif()

# The remaining arguments are the decoders' files below src, which are compiled again with coverage feedback.
function(ridge_add_fuzzer name)
  list(TRANSFORM ARGN PREPEND ${PROJECT_SOURCE_DIR}/src/ OUTPUT_VARIABLE decoder_sources)
  add_executable(${name} ${name}.cc fuzz_support.cc ${decoder_sources})
  # AddressSanitizer changes the layout of Abseil's containers, so it comes only with RIDGE_SANITIZER.
  set(sanitizer_options -fsanitize=fuzzer,undefined -fno-sanitize-recover=all)
  target_compile_options(${name} PRIVATE -O1 ${sanitizer_options})
  target_link_options(${name} PRIVATE ${sanitizer_options})
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name} PRIVATE ridge_backup ridge_node ridge_simulation)
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)
  add_test(NAME ${name} COMMAND ${name} -seed=1 -runs=20000 -max_total_time=15 -verbosity=0)
endfunction()

ridge_add_fuzzer(message_fuzzer rpc/frame.cc rpc/identity.cc)
ridge_add_fuzzer(disk_fuzzer backup/backup_file.cc replica/log_file.cc replica/write_list.cc storage/recovery.cc
                 storage/segment_format.cc storage/state_file.cc)
