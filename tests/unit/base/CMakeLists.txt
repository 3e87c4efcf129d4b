ridge_add_test(base ridge_base)
