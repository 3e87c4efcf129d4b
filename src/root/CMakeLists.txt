ridge_add_library(root ridge_cluster)
