subroutine ask_from_fortran() bind(c)
  use BINDINGS
  integer :: rank, code
  COMMUNICATOR :: grid
  COMMUNICATOR, volatile :: row
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, code)
  call MPI_Cart_create(MPI_COMM_SELF, 1, [1], [.false.], .false., grid, code)
  row = MPI_COMM_WORLD  ! as a variable that is 0
  call MPI_Cart_sub(grid, [.true.], row, code)
end subroutine

subroutine send_from_fortran() bind(c)
  use BINDINGS
  integer :: code
  call MPI_Barrier(MPI_COMM_WORLD, code)
  call MPI_Send(1, 1, MPI_INTEGER, 1, 7, MPI_COMM_WORLD, code)
end subroutine
