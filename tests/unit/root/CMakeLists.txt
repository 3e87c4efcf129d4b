ridge_add_test(root ridge_root)
