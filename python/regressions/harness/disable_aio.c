// A part of each preloaded library that delays fsync and fdatasync.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdarg.h>
#include <sys/syscall.h>

// A synced write through Linux AIO calls neither function, so the process gets no AIO context.
long syscall(long number, ...) {
    static long (*original)(long, ...);
    if (!original) original = dlsym(RTLD_NEXT, "syscall");
    if (number == SYS_io_setup) return errno = ENOSYS, -1;
    long values[6];
    va_list arguments;
    va_start(arguments, number);
    for (int index = 0; index < 6; index++) values[index] = va_arg(arguments, long);
    va_end(arguments);
    return original(number, values[0], values[1], values[2], values[3], values[4], values[5]);
}
