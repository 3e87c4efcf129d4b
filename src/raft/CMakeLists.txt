ridge_add_library(raft ridge_runtime)
