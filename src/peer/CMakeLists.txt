holdup_module(peer holdup_assembler)
