ridge_add_library(vfs ridge_admin ridge_client absl::cleanup)
