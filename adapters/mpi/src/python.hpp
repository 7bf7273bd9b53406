// mpi4py finalizes after a traceback too, and MPI_Finalize then waits for the other ranks, which may work on for hours.
// So the exit status comes too late to tell that the rank has failed, unless MPI_Finalize is put off until it is known.
#pragma once

namespace holdup::mpi {

// In a Python program, has an `atexit` function note how the program ended.
void watch_python();

// How far a Python program has come as it finalizes. Any other program has `none`.
enum class PythonState {
  none,
  running,
  unwinding,  // it handles an exception, which may yet end it
  raised,     // it has died of one
  exiting,    // the interpreter has shut down, and its next call is `exit`
};
PythonState python_state();

}  // namespace holdup::mpi
