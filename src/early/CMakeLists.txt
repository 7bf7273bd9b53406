holdup_module(early holdup_assembler)
