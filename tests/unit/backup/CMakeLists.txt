ridge_add_test(backup ridge_admin ridge_client ridge_test_cluster)

# Expected to fail: see the known issues in README.md.
