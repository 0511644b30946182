// A stand-in for a hard disk: one FUSE file, `disk`, with one arm. hard_disk.py builds it, and puts a loop device on it.
//
// A request that doesn't go on from the last costs a seek, or the time to pass over a short gap. Reads and writes share
// the arm. There is no cache and no reordering.
//
// Usage: hard_disk IMAGE MOUNT_POINT. Write "SEEKS_PER_S MIB_PER_S HANGS" to the file `control`; zeros lift the costs.
// Read it for "SEEKS READ_BYTES WRITTEN_BYTES BUSY_MS".
#define FUSE_USE_VERSION 34
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <fuse3/fuse.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

// The arm may be this far behind the clock, which hides this program's own delay.
static const double GRACE_S = 0.003;

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static int image;
static atomic_int hangs;
static double seek_s, bytes_per_s, free_at, busy_s;
static off_t arm, size;
static long long seeks, read_bytes, written_bytes;

static int is_control(const char *path) { return strcmp(path, "/control") == 0; }

// Books the arm, first come first served, and returns when the request ends.
static struct timespec book(off_t at, size_t len, long long *total) {
    struct timespec time;
    while (hangs) usleep(10000);
    pthread_mutex_lock(&lock);
    clock_gettime(CLOCK_MONOTONIC, &time);
    *total += len;
    if (bytes_per_s > 0) {
        double earliest = time.tv_sec + time.tv_nsec / 1e9 - GRACE_S;
        double gap_s = at >= arm ? (at - arm) / bytes_per_s : seek_s;
        if (gap_s >= seek_s) gap_s = seek_s, seeks++;
        busy_s += gap_s + len / bytes_per_s;
        free_at = (free_at > earliest ? free_at : earliest) + gap_s + len / bytes_per_s;
        time = (struct timespec){(time_t)free_at, (free_at - (time_t)free_at) * 1e9};
    }
    arm = at + len;
    pthread_mutex_unlock(&lock);
    return time;
}

static int finish(struct timespec until, ssize_t result) {
    int error = errno;
    clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &until, NULL);
    return result < 0 ? -error : result;
}

static int on_getattr(const char *path, struct stat *found, struct fuse_file_info *file) {
    *found = (struct stat){.st_mode = path[1] ? S_IFREG | 0600 : S_IFDIR | 0700, .st_nlink = 1};
    found->st_size = path[1] && !is_control(path) ? size : 0;
    return 0;
}

static int on_open(const char *path, struct fuse_file_info *file) {
    file->direct_io = 1;
    return 0;
}

static int on_read(const char *path, char *into, size_t len, off_t at, struct fuse_file_info *file) {
    if (is_control(path))
        return at ? 0 : snprintf(into, len, "%lld %lld %lld %.0f\n", seeks, read_bytes, written_bytes, busy_s * 1e3);
    struct timespec until = book(at, len, &read_bytes);
    return finish(until, pread(image, into, len, at));
}

static int on_write(const char *path, const char *from, size_t len, off_t at, struct fuse_file_info *file) {
    if (is_control(path)) {
        char text[64] = {0};
        int seeks_per_s, mib_per_s, is_to_hang;
        memcpy(text, from, len < sizeof text ? len : sizeof text - 1);
        if (sscanf(text, "%d %d %d", &seeks_per_s, &mib_per_s, &is_to_hang) != 3) return -EINVAL;
        pthread_mutex_lock(&lock);
        seek_s = seeks_per_s ? 1.0 / seeks_per_s : 0;
        bytes_per_s = mib_per_s * 1048576.0;
        hangs = is_to_hang;
        pthread_mutex_unlock(&lock);
        return len;
    }
    struct timespec until = book(at, len, &written_bytes);
    return finish(until, pwrite(image, from, len, at));
}

static int on_fsync(const char *path, int data_only, struct fuse_file_info *file) { return 0; }

static int on_truncate(const char *path, off_t len, struct fuse_file_info *file) { return 0; }

int main(int count, char **words) {
    if (count != 3 || (image = open(words[1], O_RDWR)) < 0) {
        fputs("usage: hard_disk IMAGE MOUNT_POINT\n", stderr);
        return 2;
    }
    size = lseek(image, 0, SEEK_END);
    struct fuse_operations operations = {
        .getattr = on_getattr, .open = on_open, .read = on_read, .write = on_write, .fsync = on_fsync, .truncate = on_truncate};
    char *for_fuse[] = {words[0], words[2]};
    return fuse_main(2, for_fuse, &operations, NULL);
}
