subroutine send_from_fortran() bind(c)
  use mpi
  integer :: code
  call MPI_Send(1, 1, MPI_INTEGER, 1, 7, MPI_COMM_WORLD, code)
end subroutine
