find_package(RocksDB REQUIRED GLOBAL)

# The static library, because the shared one calls __tls_get_addr in every key comparison.
ridge_add_library(replica ridge_raft ridge_rpc PkgConfig::xxhash RocksDB::rocksdb)
