ridge_add_test(config ridge_config)
