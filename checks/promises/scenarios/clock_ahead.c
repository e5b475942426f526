/* Preloaded, this puts the wall clock 25 hours ahead. */
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t id, struct timespec *it) {
    int result = syscall(SYS_clock_gettime, id, it);
    if (id == CLOCK_REALTIME || id == CLOCK_REALTIME_COARSE) it->tv_sec += 25 * 3600;
    return result;
}
