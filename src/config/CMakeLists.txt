find_package(tomlplusplus REQUIRED GLOBAL)

ridge_add_library(config ridge_layout ridge_rpc absl::time tomlplusplus::tomlplusplus)
