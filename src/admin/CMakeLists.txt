ridge_add_library(admin ridge_client)
