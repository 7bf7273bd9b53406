holdup_test(launcher holdup_launcher)
