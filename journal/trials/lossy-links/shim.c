// In a peer: a connection to a peer at another site goes over the wire. CONTROL overrides its congestion control,
// RMEM caps what a socket may ask for as a stock kernel does, and WRITES names a folder for a log of writes.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <fcntl.h>
#include <netinet/tcp.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>
static int me = -1, out = -1;
static int site(int peer) { return (peer % 4 == 3 ? peer / 4 : peer % 4) % 3; }
__attribute__((constructor)) static void start(int n, char **words) {
    if (n > 3 && !strcmp(words[1], "node")) me = atoi(strrchr(words[3], '/') + 1);
    char path[200];
    if (me >= 0 && getenv("WRITES")) sprintf(path, "%s/writes-%d", getenv("WRITES"), me), out = open(path, O_WRONLY | O_CREAT | O_APPEND, 0644);
}
static int call(int number, int fd, const struct sockaddr *to, socklen_t size) {
    int type; socklen_t length = sizeof type;
    getsockopt(fd, SOL_SOCKET, SO_TYPE, &type, &length);
    if (to->sa_family != AF_INET || me < 0 || type != SOCK_STREAM) return syscall(number, fd, to, size);
    struct sockaddr_in moved = *(struct sockaddr_in *)to;
    if (number == SYS_bind) moved.sin_addr.s_addr = 0;
    else if (site(ntohs(moved.sin_port) - 10000) != site(me)) moved.sin_addr.s_addr = inet_addr("192.0.2.2");
    char *control = getenv("CONTROL");
    if (control) setsockopt(fd, IPPROTO_TCP, TCP_CONGESTION, control, strlen(control));
    return syscall(number, fd, &moved, size);
}
int bind(int fd, __CONST_SOCKADDR_ARG to, socklen_t size) { return call(SYS_bind, fd, to.__sockaddr__, size); }
int connect(int fd, __CONST_SOCKADDR_ARG to, socklen_t size) { return call(SYS_connect, fd, to.__sockaddr__, size); }
int setsockopt(int fd, int level, int name, const void *value, socklen_t size) {
    int most = getenv("RMEM") ? atoi(getenv("RMEM")) : 0;
    if (most && level == SOL_SOCKET && (name == SO_RCVBUF || name == SO_SNDBUF) && *(int *)value > most) value = &most;
    return syscall(SYS_setsockopt, fd, level, name, value, size);
}
ssize_t writev(int fd, const struct iovec *parts, int count) {
    struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t);
    ssize_t sent = syscall(SYS_writev, fd, parts, count);
    struct sockaddr_in here, there; socklen_t a = sizeof here, b = a;
    if (out >= 0 && sent > 0 && !getpeername(fd, (void *)&there, &b) && there.sin_addr.s_addr == inet_addr("192.0.2.2") && !getsockname(fd, (void *)&here, &a))
        dprintf(out, "%ld.%06ld %d %d %ld\n", t.tv_sec, t.tv_nsec / 1000, ntohs(here.sin_port), ntohs(there.sin_port), sent);
    return sent;
}
// TCP_ONLY hides the round trip from the peer, so that no link gets a courier.
int getsockopt(int fd, int level, int name, void *value, socklen_t *size) {
    return level == IPPROTO_TCP && name == TCP_INFO && getenv("TCP_ONLY") ? -1 : syscall(SYS_getsockopt, fd, level, name, value, size);
}
