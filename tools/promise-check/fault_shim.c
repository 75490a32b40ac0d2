/* An LD_PRELOAD library that offsets one process's wall clock, and delays its fsync calls.
 * $FAULT_SHIM_FILE holds a `struct settings`, which may change at any time. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

/* An absolute timeout above this is on the wall clock, and one below it on the monotonic clock. */
#define MIN_WALL_CLOCK_SECONDS 1000000000

struct settings {
    int64_t clock_offset_seconds;
    int64_t sync_delay_millis;
};

static struct settings default_settings;
static volatile struct settings *settings = &default_settings;

__attribute__((constructor)) static void map_settings(void) {
    int descriptor = open(getenv("FAULT_SHIM_FILE"), O_RDONLY);
    settings = mmap(NULL, sizeof(struct settings), PROT_READ, MAP_SHARED, descriptor, 0);
    close(descriptor);
}

int clock_gettime(clockid_t clock_id, struct timespec *time) {
    static int (*next)(clockid_t, struct timespec *);
    if (!next) next = dlsym(RTLD_NEXT, "clock_gettime");
    int result = next(clock_id, time);
    if (result == 0 && (clock_id == CLOCK_REALTIME || clock_id == CLOCK_REALTIME_COARSE)) {
        time->tv_sec += settings->clock_offset_seconds;
    }
    return result;
}

int gettimeofday(struct timeval *value, void *zone) {
    struct timespec time;
    clock_gettime(CLOCK_REALTIME, &time);
    TIMESPEC_TO_TIMEVAL(value, &time);
    return 0;
}

int pthread_cond_timedwait(pthread_cond_t *condition, pthread_mutex_t *mutex, const struct timespec *deadline) {
    static int (*next)(pthread_cond_t *, pthread_mutex_t *, const struct timespec *);
    if (!next) next = dlsym(RTLD_NEXT, "pthread_cond_timedwait");
    struct timespec true_deadline = *deadline;
    if (true_deadline.tv_sec > MIN_WALL_CLOCK_SECONDS) true_deadline.tv_sec -= settings->clock_offset_seconds;
    return next(condition, mutex, &true_deadline);
}

#define DEFINE_DELAYED_SYNC(name)                                                    \
    int name(int descriptor) {                                                       \
        static int (*next)(int);                                                     \
        if (!next) next = dlsym(RTLD_NEXT, #name);                                   \
        if (settings->sync_delay_millis) usleep(settings->sync_delay_millis * 1000); \
        return next(descriptor);                                                     \
    }

DEFINE_DELAYED_SYNC(fsync)
DEFINE_DELAYED_SYNC(fdatasync)
