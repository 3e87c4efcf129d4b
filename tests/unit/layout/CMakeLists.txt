ridge_add_test(layout ridge_layout)
