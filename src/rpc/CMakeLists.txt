ridge_add_library(rpc ridge_runtime absl::node_hash_map absl::cleanup)
