ridge_add_test(erasure ridge_erasure)
