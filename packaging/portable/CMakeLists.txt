# The objects that the script `build` links in addition to those of the Debian build.
add_library(portable_support STATIC EXCLUDE_FROM_ALL glibc_additions.c libraries.cc)
target_link_libraries(portable_support PRIVATE spdlog::spdlog tomlplusplus::tomlplusplus)
set_target_properties(portable_support PROPERTIES C_VISIBILITY_PRESET hidden)
