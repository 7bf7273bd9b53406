// Runs a snippet of Python that fails, and goes on to end well.
#include <Python.h>
#include <mpi.h>

int main(int argc, char** argv) {
  Py_Initialize();
  MPI_Init(&argc, &argv);
  if (PyRun_SimpleString("import a_missing_plug_in") != 0) puts("going on");
  getchar();  // rank 0's input is open
  MPI_Barrier(MPI_COMM_WORLD);
  Py_Finalize();
  return MPI_Finalize();
}
