/* Preloaded, this names on standard error each file or folder that is synced. */

#include <limits.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int file) {
    char link[32], path[PATH_MAX] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0) dprintf(STDERR_FILENO, "synced %s\n", path);
    return syscall(SYS_fsync, file);
}
