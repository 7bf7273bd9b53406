# Preloading without bringing an MPI

The preloaded library linked Open MPI. A preloaded library's needs are loaded at the same depth as the program's own, so they
come before anything that the program gets through another library or through `dlopen`. Its check for another MPI asked
`PMPI_Get_library_version`, which was answered by the Open MPI that it had brought itself.

| program | before | now |
|---|---|---|
| MPICH 4.0 behind a linked library | segmentation fault | runs, and is told once that it is not recorded |
| the same library, loaded by Python | segmentation fault | the same |
| mpi4py on MPICH 5.0 | segmentation fault | the same |
| mpi4py on Open MPI 5.0 | ran on the system's 4.1, and failed under 5.0's launcher | recorded, on 5.0 |
| a plugin with serial stand-ins for MPI, beside mpi4py | its calls went to Open MPI | keeps its own |
| another profiler's wrappers | silently bypassed | keeps its calls; nothing is recorded |

The same holds for every other library that it needed: libstdc++, OpenSSL, libelf and zlib. A process has one library of each
name, and environments such as conda's bring newer ones than the system's.

## Options

| option | verdict |
|---|---|
| Leave MPI's symbols undefined in one library | Not built. Open MPI's handles are addresses of its variables, which must resolve when the library is loaded, before Python has loaded any MPI. |
| Indirect functions | Not built. Their resolvers run in the middle of the `dlopen` that loads MPI, where loading the recorder is not safe. |
| A small library that binds all functions at the first call | Not built. Two plugins may have two MPIs, or one may have stand-ins. |
| A small library that decides for each call site | Chosen. |
| `dlmopen` for the recorder's libraries | Not built. It makes a second libc, with its own environment and fork handlers. |
| Private static copies in the recorder | Chosen. The price is a rebuild when OpenSSL is updated. |

The entries are assembly, because a handle is an `int` in one MPI and a pointer in another, and because the recorder names
operators by the return address. The AArch64 entries were run once, under QEMU, against a stand-in with twelve arguments.

libgcc_s stays shared: an error handler may throw through the recorder's frames, and that needs one unwinder. The recorder has no
search path of its own, so the program's path decides which copy is loaded. libelf's static library is not built for shared
objects, so the recorder reads symbol tables itself, in as many lines.

## Cost

One rank's `MPI_Sendrecv` to itself, in five alternating runs of a second on a busy machine: 357 to 571 ns before, with a median of
491, and 369 to 485 ns after, with a median of 477. The look-up cannot be seen in that.

Four of the scenarios of `calls.cpp`, including the one with every call, gave the same results on Open MPI 5.0.11 with and without
the library. MPICH could be recorded by building the recorder a second time, but its rules for progress and for eager messages
would have to be read first, as Open MPI's were.
