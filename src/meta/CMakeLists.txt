ridge_add_library(meta ridge_audit ridge_cluster ridge_protocol ridge_transfer absl::node_hash_map absl::function_ref)
