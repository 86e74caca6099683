// Options. Times are milliseconds, except those of the schedule, which are seconds.
#define OPTIONS(X)                                                                                 \
  X(me, 0)                                                                                         \
  X(start, 0) X(port, 7000) X(brokers, 30) X(loads, 20) X(setup, 3) X(warm, 2) X(base, 8)          \
      X(ramp, 3) X(hold, 10) X(drain, 1.5) /* the schedule */                                      \
      X(producers, 2000) X(lanes, 200) X(workers, 200) X(rate, 150000) X(keys, 6000) X(zipf, 0.8)  \
          X(keycap, 1500) /* a key above this rate is taken as already split over several lanes */ \
      X(sale, 250000) X(hot, 24) /* the sale's rate, and over how many leaders */                  \
      X(apart, 0)      /* 1: the sale's leaders lead no quiet lane, and are nobody's home */       \
      X(districts, 30) /* broker b is in district b % districts; relays stay inside a district */  \
      X(homes, 1) /* a producer's connections to each district; more emulates more districts */    \
      X(near, 0)  /* producers on one machine choose the same homes, so that few pairs of machines \
                     talk */                                                                       \
      X(width, 1) /* connections between two relays; more emulates a larger district */            \
      X(cols, 0) /* a district is a grid with this many columns: along the row, then the column */ \
      X(detour,                                                                                    \
        0) /* always go by a random third broker: emulates a large grid on a small cluster */      \
      X(convoy,                                                                                    \
        0) /* a producer sends all of the sale through one home, which relays it to any leader */  \
      X(linger, 0) X(hotlinger, 0) /* a producer holds a quiet or a sale message for company */    \
      X(gather, 0) X(hotgather, 0) /* a home holds an answer while that producer is owed others */ \
      X(tick, 0)                   /* links between relays are flushed only on this tick */        \
      X(share, 0)                  /* replication uses a relay link where there is one */          \
      X(repltick, 0) X(pagetick, 0) /* ticks for replication and for pages */                      \
      X(pace, 4)      /* least time between a log's entries; one is in flight at a time */         \
      X(progress, 50) /* a worker reports this long after a page */                                \
      X(turn, 1.5)                                                                                 \
          X(loadturn, 0.5) /* least time between polls, on a broker and on a load machine */       \
      X(delack, 0)         /* ask TCP to delay its acknowledgements (TCP_QUICKACK off) */          \
      X(cubic,                                                                                     \
        0) /* use CUBIC, which does not pace, in place of the machine's congestion control */
#define DECLARE(n, v) static double o_##n = v;
OPTIONS(DECLARE)
static const char *hostsFile, *dataDir = ".", *watch = "", *device = "lo";
// watch: names of processes whose CPU is recorded. device: the interface whose packets are counted;
// /proc/net/snmp also counts the segments of a tunnel that itself runs over TCP.

typedef int64_t ns;
#define MS(x) ((ns)((x) * 1e6))
#define SEC(x) ((ns)((x) * 1e9))
#define SECONDS 200
#define HOSTS 1000
static int B, N, D, me, hotN, lanes, seconds;
static ns origin, t0, tEnd, now, phase;
static _Atomic ns skew, skewError;  // the time server's clock less ours, and a bound on its error
static struct sockaddr_in addr[HOSTS];

static ns clk(int c) {
  struct timespec t;
  clock_gettime(c, &t);
  return t.tv_sec * 1000000000LL + t.tv_nsec;
}

static ns local(void) { return clk(CLOCK_MONOTONIC) + origin; }

static void nap(ns d) {
  if (d > 0) nanosleep(&(struct timespec){d / 1000000000, d % 1000000000}, 0);
}

static void die(const char *s) {
  perror(s);
  exit(1);
}

static uint64_t mix(uint64_t z) {
  z += 0x9e3779b97f4a7c15;
  z = (z ^ z >> 30) * 0xbf58476d1ce4e5b9;
  z = (z ^ z >> 27) * 0x94d049bb133111eb;
  return z ^ z >> 31;
}

static uint64_t seed;

static uint64_t rnd(void) { return mix(seed += 0x9e3779b97f4a7c15); }

static double uni(void) { return ((rnd() >> 11) + 0.5) / 9007199254740992.0; }

static int secondOf(ns t) { return t < t0 ? SECONDS - 1 : (t - t0) / 1000000000; }
