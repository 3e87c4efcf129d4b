find_package(RocksDB REQUIRED GLOBAL)
pkg_check_modules(liblz4 REQUIRED IMPORTED_TARGET GLOBAL liblz4)

# The static library, because the shared one calls __tls_get_addr in every key comparison.
ridge_add_library(replica ridge_raft ridge_rpc PkgConfig::liblz4 PkgConfig::xxhash RocksDB::rocksdb)
