find_package(OpenSSL REQUIRED GLOBAL)
pkg_check_modules(liburing REQUIRED IMPORTED_TARGET GLOBAL liburing)

ridge_add_library(runtime ridge_base OpenSSL::SSL PkgConfig::liburing)
