ridge_add_test(local ridge_local)
