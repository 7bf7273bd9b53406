holdup_test(accuracy accuracy_suite)
