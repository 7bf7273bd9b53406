// mpi4py finalizes after a traceback too, and MPI_Finalize then waits for the other ranks, which may work on for hours.
// So the exit status comes too late to tell that the rank has failed, and the interpreter is already gone.
#pragma once

namespace holdup::mpi {

// In a Python program, has an `atexit` function note how the program ended.
void watch_python();
bool python_has_raised();

}  // namespace holdup::mpi
