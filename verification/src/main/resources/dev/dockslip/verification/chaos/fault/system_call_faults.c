// Preloaded into a node to skew its wall clock and break its disk. SystemCallFaults.java writes
// the file CHAOS_CONTROL_FILE. Disk faults apply to the files under CHAOS_DATA_DIRECTORY.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <time.h>
#include <unistd.h>

enum disk_mode { HEALTHY, FULL, STALLED, FSYNC_FAILS, SLOW };

struct control {
  int64_t clock_offset_seconds;
  int64_t disk_mode;
};

static const struct control no_faults;
static const volatile struct control *control = &no_faults;
static const char *data_directory;

// Declares `next`, the C library's implementation of `function`.
#define DECLARE_NEXT(function)       \
  static __typeof__(function) *next; \
  if (!next) next = dlsym(RTLD_NEXT, #function)

__attribute__((constructor)) static void map_control_file(void) {
  data_directory = getenv("CHAOS_DATA_DIRECTORY");
  int descriptor = open(getenv("CHAOS_CONTROL_FILE"), O_RDONLY);
  control = mmap(NULL, sizeof *control, PROT_READ, MAP_SHARED, descriptor, 0);
  if (control == MAP_FAILED) {
    perror("cannot map CHAOS_CONTROL_FILE");
    abort();
  }
  close(descriptor);
}

// Returns the mode that applies to `descriptor`, after blocking while that is STALLED.
static enum disk_mode await_disk(int descriptor) {
  if (control->disk_mode == HEALTHY) return HEALTHY;
  char link[32], path[PATH_MAX] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  if (readlink(link, path, sizeof path - 1) < 0 ||
      strncmp(path, data_directory, strlen(data_directory)) != 0) {
    return HEALTHY;
  }
  while (control->disk_mode == STALLED) usleep(1000);
  return control->disk_mode;
}

// Returns whether a write fails, and then sets errno. A negative `offset` is the file position.
static bool fails_write(int descriptor, off64_t offset, size_t length) {
  struct stat status;
  if (await_disk(descriptor) != FULL || fstat(descriptor, &status) != 0) return false;
  if (offset < 0) offset = lseek(descriptor, 0, SEEK_CUR);
  if (offset + (off64_t)length <= status.st_size) return false;
  errno = ENOSPC;
  return true;
}

// Returns whether an fsync fails, and then sets errno.
static bool fails_sync(int descriptor) {
  enum disk_mode mode = await_disk(descriptor);
  if (mode == SLOW) usleep(100000);
  if (mode != FSYNC_FAILS) return false;
  errno = EIO;
  return true;
}

int clock_gettime(clockid_t clock, struct timespec *time) {
  DECLARE_NEXT(clock_gettime);
  int result = next(clock, time);
  if (result == 0 && clock == CLOCK_REALTIME) time->tv_sec += control->clock_offset_seconds;
  return result;
}

ssize_t write(int descriptor, const void *data, size_t length) {
  DECLARE_NEXT(write);
  return fails_write(descriptor, -1, length) ? -1 : next(descriptor, data, length);
}

ssize_t pwrite(int descriptor, const void *data, size_t length, off_t offset) {
  DECLARE_NEXT(pwrite);
  return fails_write(descriptor, offset, length) ? -1 : next(descriptor, data, length, offset);
}

ssize_t pwrite64(int descriptor, const void *data, size_t length, off64_t offset) {
  return pwrite(descriptor, data, length, offset);
}

int fsync(int descriptor) {
  DECLARE_NEXT(fsync);
  return fails_sync(descriptor) ? -1 : next(descriptor);
}

int fdatasync(int descriptor) {
  DECLARE_NEXT(fdatasync);
  return fails_sync(descriptor) ? -1 : next(descriptor);
}

int statvfs(const char *path, struct statvfs *status) {
  DECLARE_NEXT(statvfs);
  int result = next(path, status);
  if (result == 0 && control->disk_mode == FULL) status->f_bfree = status->f_bavail = 0;
  return result;
}

// The two structures are the same on 64-bit systems.
int statvfs64(const char *path, struct statvfs64 *status) {
  return statvfs(path, (struct statvfs *)status);
}
