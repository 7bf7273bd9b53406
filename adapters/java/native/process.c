/* What the kernel says of a process that is not the JVM's child. */
#define _GNU_SOURCE
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "native.h"

NATIVE(jint, watchProcess, jlong id) { return (jint)syscall(SYS_pidfd_open, id, 0); }

/* These are PIDFD_GET_INFO, its struct and PIDFD_INFO_EXIT, of Linux 6.15. Older headers lack them. */
NATIVE(jint, collectedStatus, jint watched, jint if_unknown) {
  struct {
    uint64_t mask, cgroup;
    uint32_t ids[11];
    int32_t status;
  } info = {.mask = 1U << 3U};
  return ioctl(watched, _IOWR(0xFF, 11, info), &info) == 0 && (info.mask & 1U << 3U) != 0 ? info.status : if_unknown;
}
