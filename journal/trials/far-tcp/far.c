// Preloaded into a replay: peers dial each other through wire.py. CC names the congestion control.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int peer;
__attribute__((constructor)) static void start(int n, char **words) { peer = n > 1 && strcmp(words[1], "replay"); }
static int call(int number, int fd, const struct sockaddr *to, socklen_t size, const char *host) {
    if (to->sa_family != AF_INET || !peer) return syscall(number, fd, to, size);
    struct sockaddr_in moved = *(struct sockaddr_in *)to;
    moved.sin_addr.s_addr = inet_addr(host);
    char *cc = getenv("CC");
    if (cc) setsockopt(fd, IPPROTO_TCP, TCP_CONGESTION, cc, strlen(cc));
    return syscall(number, fd, &moved, size);
}
int bind(int fd, __CONST_SOCKADDR_ARG to, socklen_t size) { return call(SYS_bind, fd, to.__sockaddr__, size, "0.0.0.0"); }
int connect(int fd, __CONST_SOCKADDR_ARG to, socklen_t size) { return call(SYS_connect, fd, to.__sockaddr__, size, "192.0.2.2"); }
