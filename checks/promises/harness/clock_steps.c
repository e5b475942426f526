/* Preloaded, this moves the wall clock by the seconds in the file that CLOCK_STEP_FILE names. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile int64_t *seconds;
__attribute__((constructor)) static void map_the_file(void) {
    int file = open(getenv("CLOCK_STEP_FILE"), O_RDONLY);
    seconds = mmap(NULL, sizeof *seconds, PROT_READ, MAP_SHARED, file, 0);
    if (seconds == MAP_FAILED) abort();
    close(file);
}
int clock_gettime(clockid_t id, struct timespec *it) {
    int result = syscall(SYS_clock_gettime, id, it);
    if (seconds && (id == CLOCK_REALTIME || id == CLOCK_REALTIME_COARSE)) it->tv_sec += *seconds;
    return result;
}
