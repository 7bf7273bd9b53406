holdup_test(wire holdup_wire THREADED)
