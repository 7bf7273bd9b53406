holdup_test(api holdup_api THREADED)
