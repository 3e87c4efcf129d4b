ridge_add_test(cli ridge_cli)
