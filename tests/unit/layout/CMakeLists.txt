ridge_add_test(layout ridge_layout)
# With its hook, ranges.cc calls the count_work() of work_count_test.cc. This object overrides the library's.
set(ranges_source ${PROJECT_SOURCE_DIR}/src/layout/ranges.cc)
target_sources(layout_test PRIVATE ${ranges_source})
set_source_files_properties(${ranges_source} work_count_test.cc PROPERTIES COMPILE_DEFINITIONS RIDGE_SIMULATION_HOOKS)
