// Preloaded into a node, this fails one of its reads for a moment. It sees only the files under READS_ROOT.
//
// Each read is appended to the file READS_TRACE as a line: the call, and the path. If the file READS_FAULT has a number
// and such a line, that read fails from the so manieth time since that file was changed, for 100 ms.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <linux/fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>

extern long syscall(long, ...);
#define NEXT(name) ((typeof(&name))dlsym(RTLD_NEXT, #name))

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static char armed[1024];
static int count;
static double until;

static int is_struck(const char *line) {
    char fault[sizeof armed] = "", *named;
    int file = syscall(SYS_openat, AT_FDCWD, getenv("READS_FAULT"), O_RDONLY);
    syscall(SYS_read, file, fault, sizeof fault - 1);
    syscall(SYS_close, file);
    if (strcmp(fault, armed)) {
        strcpy(armed, fault);
        until = count = 0;
    }
    int turn = strtol(fault, &named, 10);
    if (!turn || strcmp(named + 1, line)) return 0;
    struct timespec clock;
    clock_gettime(CLOCK_MONOTONIC, &clock);
    double now = clock.tv_sec + clock.tv_nsec / 1e9;
    if (++count == turn) until = now + 0.1;
    return now < until;
}

static int fails(const char *call, const char *path) {
    const char *root = getenv("READS_ROOT");
    if (!path || strncmp(path, root, strlen(root))) return 0;
    char line[sizeof armed];
    snprintf(line, sizeof line, "%s %s\n", call, path + strlen(root));
    pthread_mutex_lock(&lock);
    int it_does = is_struck(line);
    int trace = syscall(SYS_openat, AT_FDCWD, getenv("READS_TRACE"), O_WRONLY | O_APPEND | O_CREAT, 0600);
    dprintf(trace, "%s%s", it_does ? "failed " : "", line);
    syscall(SYS_close, trace);
    pthread_mutex_unlock(&lock);
    errno = it_does ? EIO : 0;
    return it_does;
}

static int fails_at(const char *call, int file) {
    char link[64], path[900] = "";
    sprintf(link, "/proc/self/fd/%d", file);
    syscall(SYS_readlinkat, AT_FDCWD, link, path, sizeof path - 1);
    return fails(call, path);
}

int open64(const char *path, int flags, int mode) {
    return (flags & O_ACCMODE) == O_RDONLY && fails("open", path) ? -1 : NEXT(open64)(path, flags, mode);
}

int statx(int folder, const char *path, int flags, unsigned mask, void *found) {
    return fails("stat", path) ? -1 : NEXT(statx)(folder, path, flags, mask, found);
}

void *opendir(const char *path) {
    return fails("list", path) ? NULL : NEXT(opendir)(path);
}

char *realpath(const char *path, char *resolved) {
    return fails("resolve", path) ? NULL : NEXT(realpath)(path, resolved);
}

long read(int file, void *bytes, size_t length) {
    return fails_at("read", file) ? -1 : NEXT(read)(file, bytes, length);
}
