holdup_test(traces holdup_traces THREADED)
