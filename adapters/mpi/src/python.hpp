// mpi4py finalizes after a failure too, and MPI_Finalize then waits for the other ranks, which may work on for hours.
// So the exit status comes too late to tell that the rank has failed, and the interpreter is already gone.
#pragma once

namespace holdup::mpi {

// In a process that runs Python, watches for an exception or an exit that ends the program in failure.
void watch_python();
bool python_has_raised();

}  // namespace holdup::mpi
