program barrier
  use mpi
  integer :: code
  call MPI_Init(code)
  call MPI_Barrier(MPI_COMM_WORLD, code)
  call MPI_Finalize(code)
  print '(a)', 'done'
end program
