holdup_test(analysis holdup_analysis holdup_traces accuracy_suite SHARDS 5)
