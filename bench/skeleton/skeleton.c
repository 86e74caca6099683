// A replicated broker's packets and fsyncs, and nothing else: no ordering, split or failover.
// It shows what a set of machines allows. 'bench/spread skeleton' runs it.
//
//   skeleton hosts=FILE me=K start=UNIX_SECONDS data=DIR [option=value ...] >records
//
// FILE has one host a line: the brokers, then the load machines, then one that only tells the time.
// producer -> up to two relays -> leader -> two followers (write and sync; two of three commit)
//          <- acknowledgement, the same way back;  leader -> page -> the lane's worker.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <math.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <time.h>
#include <unistd.h>

// It is one translation unit, and each part uses those before it.
#include "options.h"
#include "records.h"
#include "connections.h"
#include "placement.h"
#include "broker.h"
#include "load.h"
#include "arrivals.h"
#include "machine.h"

int main(int argc, char **argv) {
  for (int i = 1; i < argc; i++) {
    char *k = argv[i], *v = strchr(k, '=');
    if (!v) return fprintf(stderr, "not name=value: %s\n", k), 2;
    *v++ = 0;
#define PARSE(n, d) else if (!strcmp(k, #n)) o_##n = atof(v);
    if (!strcmp(k, "hosts"))
      hostsFile = v;
    else if (!strcmp(k, "data"))
      dataDir = v;
    else if (!strcmp(k, "watch"))
      watch = v;
    else if (!strcmp(k, "device"))
      device = v;
    OPTIONS(PARSE)
    else return fprintf(stderr, "unknown option %s\n", k), 2;
  }
  B = o_brokers, N = o_loads, D = o_districts, me = o_me, hotN = o_hot, lanes = o_lanes;
  if (me > B + N) return 0;
  seconds = o_warm + o_base + (o_sale ? o_ramp + o_hold : 0);
  origin = clk(CLOCK_REALTIME) - clk(CLOCK_MONOTONIC);
  t0 = SEC(o_start + o_setup), tEnd = t0 + SEC(seconds);
  seed = mix(me * 7919 + t0), phase = rnd() % MS(1000);
  FILE *hosts = fopen(hostsFile, "r");
  if (!hosts) die("hosts");
  char name[256];
  for (int i = 0; i <= B + N; i++) {
    struct addrinfo *a;
    if (fscanf(hosts, "%255s", name) < 1 ||
        getaddrinfo(name, 0, &(struct addrinfo){.ai_family = AF_INET}, &a))
      die("a host");
    addr[i] = *(struct sockaddr_in *)a->ai_addr, addr[i].sin_port = htons(o_port + i);
  }
  struct rlimit files;
  getrlimit(RLIMIT_NOFILE, &files), files.rlim_cur = files.rlim_max,
                                    setrlimit(RLIMIT_NOFILE, &files);
  signal(SIGPIPE, SIG_IGN);
  prctl(PR_SET_TIMERSLACK, 20000);
  if (me == B + N) {
#define SHOW(n, d) printf(" " #n "=%.12g", o_##n);
    printf("O");
    OPTIONS(SHOW) puts("");
    return serveTime(), 0;
  }
  ep = epoll_create1(0);
  place();
  if (me < B)
    startBroker();
  else
    startLoad(), pthread_create(&(pthread_t){0}, 0, askTime, 0);
  pthread_t observer;
  pthread_create(&observer, 0, observe, 0);

  static struct epoll_event events[4096];
  ns turn = MS(me < B ? o_turn : o_loadturn), polled = 0;
  for (int counted = 0; (now = local()) < tEnd + SEC(o_drain);) {
    nap(polled + turn - now);
    now = local();
    ns until = now + MS(50);
    if (heapN && heap->at < until) until = heap->at;
    if (me >= B && nextSend < tEnd && nextSend < until) until = nextSend;
    if (waiting.n && !inFlight.n && nextEntry < until) until = nextEntry;
    int n = epoll_pwait2(ep, events, 4096, &(struct timespec){0, until > now ? until - now : 0}, 0);
    polled = local();
    for (int i = 0; i < n; i++) {
      int id = events[i].data.u32;
      now = local();
      if (id == LISTENER)
        for (int fd; (fd = accept4(listener, 0, 0, SOCK_NONBLOCK)) >= 0;) {
          prepare(fd), conns[connN] = (Conn){.fd = fd, .up = 1};
          watchFd(EPOLL_CTL_ADD, fd, EPOLLIN, connN++);
        }
      else if (id != SYNCS)
        onEvent(&conns[id], events[i].events);
    }
    now = local();
    if (me < B)
      brokerStep();
    else
      generate();
    while (heapN && heap->at <= now) {
      Timer t = pop();
      if (t.c->due == t.at) t.c->due = 0, flush(t.c);
    }
    if (!counted && now >= t0 + SEC(o_warm))
      for (counted = 1, n = 0; n < connN; n++) downAtStart += !conns[n].up;
  }
  pthread_join(observer, 0);
  report();
  return 0;
}
