holdup_module(assembler holdup_cells)
