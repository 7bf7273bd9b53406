holdup_test(base holdup_base THREADED)
