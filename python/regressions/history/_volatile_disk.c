// Serves an image as one FUSE file with a volatile write cache. Usage: IMAGE MOUNT_PATH CONTROL_PATH INDEX
//
// A loop device on that file turns each cache flush into an fsync. After the unmount, a share of the blocks
// that were written since the last fsync returns to its earlier content.
#define _GNU_SOURCE
#include <err.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/fuse.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

enum { BLOCK_LENGTH = 4096, MAX_WRITE_LENGTH = 1 << 20 };
// BLOCKED answers no fsync. DISCARDING answers it without making any write durable.
enum { POWERED, BLOCKED, DISCARDING };
struct control { volatile unsigned char state, flush_delay_ms, loss_percent, padding; };
struct undo_record { size_t block; char data[BLOCK_LENGTH]; };

static int device;
static char *image, *is_dirty;
static size_t image_length, undo_count;
static struct undo_record *undo_log;
// The records from this index on follow the power loss, so all their writes are undone.
static size_t cached_count = SIZE_MAX;

static void *map_file(const char *path, size_t *length) {
    int descriptor = open(path, O_RDWR);
    *length = lseek(descriptor, 0, SEEK_END);
    void *address = mmap(NULL, *length, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
    if (address == MAP_FAILED) err(1, "cannot map path=%s", path);
    return address;
}

static void send_reply(struct fuse_in_header *request, int error, void *body, size_t length) {
    struct fuse_out_header header = {sizeof header + length, -error, request->unique};
    struct iovec parts[] = {{&header, sizeof header}, {body, length}};
    writev(device, parts, 2);
}

static void write_blocks(size_t offset, const void *data, size_t length) {
    for (size_t block = offset / BLOCK_LENGTH; block * BLOCK_LENGTH < offset + length; block++) {
        if (is_dirty[block]) continue;
        is_dirty[block] = 1;
        undo_log[undo_count].block = block;
        memcpy(undo_log[undo_count++].data, image + block * BLOCK_LENGTH, BLOCK_LENGTH);
    }
    memcpy(image + offset, data, length);
}

static void flush_cache(struct control *control) {
    if (control->flush_delay_ms) usleep(arc4random_uniform(2000 * control->flush_delay_ms));
    while (control->state == BLOCKED) usleep(1000);
    if (control->state == POWERED) {
        while (undo_count) is_dirty[undo_log[--undo_count].block] = 0;
    } else if (cached_count == SIZE_MAX) {
        cached_count = undo_count;
        memset(is_dirty, 0, image_length / BLOCK_LENGTH);
    }
}

int main(int argument_count, char **arguments) {
    if (argument_count != 5) errx(2, "expected IMAGE MOUNT_PATH CONTROL_PATH INDEX");
    size_t control_length;
    struct control *control = (struct control *)map_file(arguments[3], &control_length) + atoi(arguments[4]);
    image = map_file(arguments[1], &image_length);
    is_dirty = calloc(image_length / BLOCK_LENGTH, 1);
    undo_log = calloc(2 * image_length / BLOCK_LENGTH, sizeof *undo_log);
    device = open("/dev/fuse", O_RDWR);
    char options[100];
    snprintf(options, sizeof options, "fd=%d,rootmode=100000,user_id=0,group_id=0,allow_other", device);
    if (mount("volatile-disk", arguments[2], "fuse", 0, options)) err(1, "cannot mount path=%s", arguments[2]);
    fclose(stdout);

    size_t buffer_length = MAX_WRITE_LENGTH + BLOCK_LENGTH;
    struct fuse_in_header *request = malloc(buffer_length);
    void *body = request + 1;
    for (;;) {
        if (read(device, request, buffer_length) < 0) {
            if (errno == ENODEV) break;
            continue;
        }
        switch (request->opcode) {
        case FUSE_INIT: {
            struct fuse_init_out reply = {
                .major = 7, .minor = 31, .flags = FUSE_BIG_WRITES | FUSE_MAX_PAGES,
                .max_write = MAX_WRITE_LENGTH, .max_pages = MAX_WRITE_LENGTH / BLOCK_LENGTH,
            };
            send_reply(request, 0, &reply, sizeof reply);
            break;
        }
        case FUSE_GETATTR: {
            struct fuse_attr_out reply = {
                .attr_valid = 86400, .attr = {.ino = 1, .size = image_length, .mode = S_IFREG | 0600, .nlink = 1},
            };
            send_reply(request, 0, &reply, sizeof reply);
            break;
        }
        case FUSE_OPEN: {
            struct fuse_open_out reply = {.open_flags = FOPEN_DIRECT_IO};
            send_reply(request, 0, &reply, sizeof reply);
            break;
        }
        case FUSE_READ: {
            struct fuse_read_in *range = body;
            send_reply(request, 0, image + range->offset, range->size);
            break;
        }
        case FUSE_WRITE: {
            struct fuse_write_in *range = body;
            write_blocks(range->offset, range + 1, range->size);
            send_reply(request, 0, &(struct fuse_write_out){.size = range->size}, sizeof(struct fuse_write_out));
            break;
        }
        case FUSE_FSYNC:
            flush_cache(control);
            send_reply(request, 0, NULL, 0);
            break;
        case FUSE_FORGET:
        case FUSE_INTERRUPT:
            break;
        default:
            send_reply(request, ENOSYS, NULL, 0);
        }
    }
    for (size_t index = undo_count; index--;)
        if (index >= cached_count || arc4random_uniform(100) < control->loss_percent)
            memcpy(image + undo_log[index].block * BLOCK_LENGTH, undo_log[index].data, BLOCK_LENGTH);
}
