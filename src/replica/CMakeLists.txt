pkg_check_modules(rocksdb REQUIRED IMPORTED_TARGET GLOBAL rocksdb)

ridge_add_library(replica ridge_raft ridge_rpc PkgConfig::rocksdb)
