// Blocks fsync and fdatasync while the file FSYNC_BLOCK_PATH exists.
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static void wait_for_disk(void) {
    const char *path = getenv("FSYNC_BLOCK_PATH");
    while (path && access(path, F_OK) == 0) usleep(10000);
}

int fsync(int descriptor) { wait_for_disk(); return syscall(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { wait_for_disk(); return syscall(SYS_fdatasync, descriptor); }
