/* Preloaded into a node, it makes system calls fail as a bad disk's do. It is obeyed for as long as the file
 * that DISK_FAULT_FILE names holds "read PATTERN" or "sync PATTERN", for the paths that match the pattern.
 * With "slow PATTERN", their syncs take 20 ms. */
#define _GNU_SOURCE
#include <errno.h>
#include <fnmatch.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int fails(const char *call, int fd) {
  char wanted[16], pattern[256], link[32], path[512] = "";
  FILE *order = fopen(getenv("DISK_FAULT_FILE"), "re");
  if (!order) return 0;
  int is_ordered = fscanf(order, "%15s %255s", wanted, pattern) == 2 && !strcmp(wanted, call);
  fclose(order);
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  if (!is_ordered || readlink(link, path, sizeof path - 1) < 0 || fnmatch(pattern, path, 0)) return 0;
  errno = EIO;
  return 1;
}

ssize_t pread64(int fd, void *into, size_t length, off64_t at) {
  return fails("read", fd) ? -1 : syscall(SYS_pread64, fd, into, length, at);
}

static int sync_by(long call, int fd) {
  if (fails("slow", fd)) usleep(20000);
  return fails("sync", fd) ? -1 : syscall(call, fd);
}

int fdatasync(int fd) { return sync_by(SYS_fdatasync, fd); }

int fsync(int fd) { return sync_by(SYS_fsync, fd); }
