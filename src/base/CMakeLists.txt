find_package(absl REQUIRED GLOBAL)
find_package(Boost 1.81 REQUIRED GLOBAL)
find_package(fmt REQUIRED GLOBAL)
find_package(spdlog REQUIRED GLOBAL)
pkg_check_modules(isal REQUIRED IMPORTED_TARGET GLOBAL libisal)

ridge_add_library(base absl::btree absl::flat_hash_map absl::flat_hash_set absl::strings Boost::headers
                  fmt::fmt spdlog::spdlog PkgConfig::isal)
