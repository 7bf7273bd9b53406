// The exported MPI functions. Each asks holdup_mpi_target where its call should go, and jumps there with the arguments
// and return address untouched. C cannot say that without knowing the types, which differ from one MPI to the next.
// All parameters are integers or pointers.
#include "functions.h"

  .text
#if defined(__x86_64__)
#define LOAD_NAME(label) endbr64; leaq label(%rip), %r11
#define JUMP jmp
dispatch:
  .cfi_startproc
  .irp register, rdi, rsi, rdx, rcx, r8, r9, rax  // rax aligns the stack
  pushq %\register
  .cfi_adjust_cfa_offset 8
  .endr
  movq %r11, %rdi
  movq 56(%rsp), %rsi
  call holdup_mpi_target
  movq %rax, %r11
  .irp register, rax, r9, r8, rcx, rdx, rsi, rdi
  popq %\register
  .cfi_adjust_cfa_offset -8
  .endr
  jmp *%r11
  .cfi_endproc
#elif defined(__aarch64__)
#define LOAD_NAME(label) adrp x9, label; add x9, x9, :lo12:label
#define JUMP b
dispatch:
  .cfi_startproc
  stp x29, x30, [sp, -80]!
  .cfi_def_cfa_offset 80
  .cfi_offset x29, -80
  .cfi_offset x30, -72
  stp x0, x1, [sp, 16]
  stp x2, x3, [sp, 32]
  stp x4, x5, [sp, 48]
  stp x6, x7, [sp, 64]
  mov x0, x9
  mov x1, x30
  bl holdup_mpi_target
  mov x16, x0
  ldp x0, x1, [sp, 16]
  ldp x2, x3, [sp, 32]
  ldp x4, x5, [sp, 48]
  ldp x6, x7, [sp, 64]
  ldp x29, x30, [sp], 80
  .cfi_def_cfa_offset 0
  .cfi_restore x29
  .cfi_restore x30
  br x16
  .cfi_endproc
#endif

  .macro entry name
  .section .rodata
.L\name: .asciz "\name"
  .text
  .globl \name
  .type \name, %function
\name:
  .cfi_startproc
  LOAD_NAME(.L\name)
  JUMP dispatch
  .cfi_endproc
  .size \name, . - \name
  .endm

#define ENTRY(name) entry MPI_##name;
HOLDUP_MPI_FUNCTIONS(ENTRY)
#define WHOLE_ENTRY(name) entry name;
HOLDUP_FORTRAN_SIGN(WHOLE_ENTRY)

  .section .note.GNU-stack, "", %progbits
