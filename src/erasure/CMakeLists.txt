ridge_add_library(erasure ridge_base)
