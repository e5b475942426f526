// Preloaded into a gateway, this has its syncs hang while the file `disk-hangs` exists.

#define _GNU_SOURCE
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int file) {
    while (access("disk-hangs", F_OK) == 0) usleep(10000);
    return syscall(SYS_fdatasync, file);
}
