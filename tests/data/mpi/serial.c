// Stand-ins for MPI, such as serial builds of solvers bring.
int MPI_Init(void* argc, void* argv) { return argc == argv ? 41 : 0; }
int MPI_Barrier(int communicator) { return communicator; }

int serial(void) { return MPI_Init(0, 0) + MPI_Barrier(1); }
