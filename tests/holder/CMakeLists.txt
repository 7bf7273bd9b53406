holdup_test(holder holdup_holder)
