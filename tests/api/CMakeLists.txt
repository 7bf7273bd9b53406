holdup_test(api holdup_api holdup_assembler THREADED)
