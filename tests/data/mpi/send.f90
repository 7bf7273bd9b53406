subroutine ask_from_fortran() bind(c)
  use BINDINGS
  integer :: rank, code
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, code)
end subroutine

subroutine send_from_fortran() bind(c)
  use BINDINGS
  integer :: code
  call MPI_Barrier(MPI_COMM_WORLD, code)
  call MPI_Send(1, 1, MPI_INTEGER, 1, 7, MPI_COMM_WORLD, code)
end subroutine
