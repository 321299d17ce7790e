// Packets to 192.0.2.2 come back from it after 40 ms. The named file has: loss in millionths, the mean length of
// a run of losses, a bottleneck in Mbit/s (0 for none) with its queue in ms, and whether UDP is dropped.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>
enum { SLOTS = 1 << 15 };
static struct slot { double due; int size; unsigned char bytes[1504]; } rings[2][SLOTS];
static double now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec + t.tv_nsec / 1e9; }
int main(int n, char **words) {
    struct ifreq name = {.ifr_name = "far", .ifr_flags = IFF_TUN | IFF_NO_PI};
    int tun = open("/dev/net/tun", O_RDWR | O_NONBLOCK), loss = 0, run = 1, mbit = 0, queue = 0, no_udp = 0;
    if (ioctl(tun, TUNSETIFF, &name) || system("ip addr add 192.0.2.1/24 dev far && ip link set far up mtu 1500 txqueuelen 20000")) return 1;
    FILE *log = n > 2 ? fopen(words[2], "w") : 0;
    unsigned head[2] = {0}, tail[2] = {0};
    static char losing[1 << 16];
    double free_at[2] = {0};
    for (double looked = 0;;) {
        ppoll(&(struct pollfd){tun, POLLIN}, 1, &(struct timespec){0, 500000}, 0);
        double at = now();
        FILE *file = at > looked + 0.05 ? fopen(words[1], "r") : 0;
        if (file) { if (fscanf(file, "%d %d %d %d %d", &loss, &run, &mbit, &queue, &no_udp) > 0) looked = at; fclose(file); if (log) fflush(log); }
        // JITTER: every 20 ms the delay takes a new extra of up to this many ms, and packets keep their order.
        static double extra, drawn;
        if (getenv("JITTER") && at > drawn + 0.02) drawn = at, extra = atof(getenv("JITTER")) / 1e3 * drand48();
        unsigned char p[1504], from[4];
        for (int size; (size = read(tun, p, 1504)) > 0;) {
            int source = p[20] << 8 | p[21], target = p[22] << 8 | p[23], way = source < target;
            if (p[0] >> 4 != 4 || tail[way] - head[way] == SLOTS) continue;
            if (log && p[9] == 6) fprintf(log, "%.6f %d %d %u %d %d\n", at, source, target, ntohl(*(unsigned *)(p + 24)), size - 20 - (p[32] >> 4) * 4, p[33] & 2);
            char *lost = &losing[(source * 31 + target) & 0xffff];
            *lost = *lost && run > 1 ? random() % run != 0 : random() % 1000000 < loss / run;
            if (*lost || no_udp && p[9] == 17) continue;
            double leaves = at;
            if (mbit) {
                if (free_at[way] > at + queue / 1e3) continue;
                leaves = free_at[way] = (free_at[way] > at ? free_at[way] : at) + size * 8 / (mbit * 1e6);
            }
            memcpy(from, p + 12, 4), memcpy(p + 12, p + 16, 4), memcpy(p + 16, from, 4);
            struct slot *slot = &rings[way][tail[way]++ % SLOTS];
            memcpy(slot->bytes, p, size), slot->size = size, slot->due = leaves + 0.04 + extra;
        }
        for (int way = 0; way < 2; way++)
            for (struct slot *slot; head[way] != tail[way] && (slot = &rings[way][head[way] % SLOTS])->due <= at; head[way]++)
                if (write(tun, slot->bytes, slot->size) < 0) continue;
    }
}
