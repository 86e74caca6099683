// Makes a process's monotonic clock lag by the nanoseconds in the file $LAG, as after a suspend.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
static volatile long *lag;
static int (*gettime)(clockid_t, struct timespec *);
static int (*timedwait)(pthread_cond_t *, pthread_mutex_t *, const struct timespec *);
__attribute__((constructor)) static void init(void) {
  gettime = dlsym(RTLD_NEXT, "clock_gettime");
  timedwait = dlsym(RTLD_NEXT, "pthread_cond_timedwait");
  lag = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("LAG"), O_RDONLY | O_CLOEXEC), 0);
}
static struct timespec plus(struct timespec t, long nanos) {
  nanos += t.tv_sec * 1000000000L + t.tv_nsec;
  return (struct timespec){nanos / 1000000000L, nanos % 1000000000L};
}
int clock_gettime(clockid_t id, struct timespec *t) {
  if (!gettime) init();
  long before = *lag;
  int result = gettime(id, t);
  if (before != *lag) return clock_gettime(id, t);
  if (id == CLOCK_MONOTONIC) *t = plus(*t, -before);
  return result;
}
int pthread_cond_timedwait(pthread_cond_t *c, pthread_mutex_t *m, const struct timespec *t) {
  struct timespec real = plus(*t, *lag);
  return timedwait(c, m, &real);
}
