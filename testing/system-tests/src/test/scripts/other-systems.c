// Preloaded into a node, to stand in for systems that the tests cannot set up.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <sys/statvfs.h>
#include <unistd.h>

#ifdef QUOTA
// A small volume passes for a user's quota on a large one.
#define FREE(f, t) int f(const char *p, struct t *s) { \
  int r = ((int (*)(const char *, struct t *))dlsym(RTLD_NEXT, #f))(p, s); \
  if (!r) { long more = (100L << 30) / s->f_frsize; s->f_blocks += more; s->f_bfree += more; s->f_bavail += more; } \
  return r; }
FREE(statvfs, statvfs) FREE(statvfs64, statvfs64)
#define WRITE(f) ssize_t f(int d, const void *b, size_t n, off_t at) { \
  ssize_t r = ((ssize_t (*)(int, const void *, size_t, off_t))dlsym(RTLD_NEXT, #f))(d, b, n, at); \
  if (r < 0 && errno == ENOSPC) errno = EDQUOT; \
  return r; }
WRITE(pwrite) WRITE(pwrite64)
#endif

#ifdef MUSL
const char *strerrordesc_np(int);
char *strerror(int e) {
  const char *s = e == EMFILE ? "No file descriptors available" : e == EDQUOT ? "Quota exceeded" : strerrordesc_np(e);
  return (char *)(s ? s : "No error information");
}
int __xpg_strerror_r(int e, char *b, size_t n) { snprintf(b, n, "%s", strerror(e)); return 0; }
#endif
