holdup_test(cost holdup_analysis)
