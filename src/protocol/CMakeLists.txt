pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET GLOBAL libxxhash)

ridge_add_library(protocol ridge_erasure ridge_layout ridge_rpc PkgConfig::xxhash)
