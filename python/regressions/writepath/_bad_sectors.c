// Fails with EIO each read of a segment that includes a block listed in BAD_SECTOR_PATH.
// A line of that file is `INODE OFFSET`. The inode 0 selects all reads of all segments.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

static int has_bad_sector(int descriptor, size_t length, off64_t offset) {
    FILE *list = fopen(getenv("BAD_SECTOR_PATH"), "r");
    if (!list) return 0;
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    struct stat status;
    int is_bad = 0;
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, ".segment") &&
        fstat(descriptor, &status) == 0) {
        unsigned long inode;
        long block;
        while (fscanf(list, "%lu %ld", &inode, &block) == 2)
            is_bad |= inode == 0 ||
                      (inode == status.st_ino && block + 4096 > offset && block < offset + (long)length);
    }
    fclose(list);
    return is_bad;
}

ssize_t pread64(int descriptor, void *buffer, size_t length, off64_t offset) {
    static ssize_t (*original)(int, void *, size_t, off64_t);
    if (!original) original = dlsym(RTLD_NEXT, "pread64");
    if (has_bad_sector(descriptor, length, offset)) {
        dprintf(2, "injected EIO at offset=%ld\n", (long)offset);
        return errno = EIO, -1;
    }
    return original(descriptor, buffer, length, offset);
}
