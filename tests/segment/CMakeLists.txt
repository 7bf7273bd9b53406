holdup_test(segment holdup_segment)
