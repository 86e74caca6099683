// Beside the run: the clock, and the machine's counters
static void serveTime(void) {
  int fd = socket(AF_INET, SOCK_DGRAM, 0);
  if (bindMine(fd)) die("bind");
  while (local() < tEnd + SEC(o_drain))
    if (poll(&(struct pollfd){fd, POLLIN}, 1, 100) > 0) {
      ns m[2];
      struct sockaddr_in from;
      socklen_t size = sizeof from;
      recvfrom(fd, m, sizeof m, 0, (void *)&from, &size);
      m[1] = local();
      sendto(fd, m, sizeof m, 0, (void *)&from, size);
    }
}

// Keeps the offset from the shortest round trip, whose worth decays at 100 ppm.
static void *askTime(void *unused) {
  int fd = socket(AF_INET, SOCK_DGRAM, 0);
  connect(fd, (void *)&addr[B + N], sizeof *addr);
  for (ns best = SEC(9), bestAt = local();; nap(MS(local() < t0 ? 100 : 300))) {
    ns m[2] = {local()};
    send(fd, m, sizeof m, 0);
    if (poll(&(struct pollfd){fd, POLLIN}, 1, 200) < 1 || recv(fd, m, sizeof m, 0) < 0) continue;
    ns t = local(), half = (t - m[0]) / 2;
    if (half < best + (t - bestAt) / 10000) {
      skewError = best = half;
      bestAt = t;
      skew = m[1] - m[0] - half;
    }
  }
  return unused;
}

enum {
  IN,
  OUT,
  RETRANS,
  UDP_DROPS,
  BUSY,
  STEAL,
  TOTAL,
  OWN,
  PACKETS_IN,
  PACKETS_OUT,
  DEVICE_DROPS,
  TUNNEL,
  COUNTERS = TUNNEL + 8
};

static long counters[SECONDS][COUNTERS];

static char *slurp(const char *path) {
  static char text[8192];
  int fd = open(path, O_RDONLY), n = fd < 0 ? 0 : read(fd, text, sizeof text - 1);
  if (fd >= 0) close(fd);
  text[n > 0 ? n : 0] = 0;
  return text;
}

static long field(const char *p, int k) {
  while (p && k--) p = strchr(p + 1, ' ');
  return p ? atol(p) : 0;
}

static long cpuOf(int pid) {
  char path[64];
  sprintf(path, "/proc/%d/stat", pid);
  char *p = strrchr(slurp(path), ')');
  return field(p, 12) + field(p, 13);
}

static void *observe(void *unused) {
  int pids[8], pidN = 0;
  DIR *proc = opendir("/proc");
  for (struct dirent *e; *watch && pidN < 8 && (e = readdir(proc));) {
    char path[300];
    sprintf(path, "/proc/%s/comm", e->d_name);
    char *name = atoi(e->d_name) ? strtok(slurp(path), "\n") : 0;
    if (name && strlen(name) > 4 && strstr(watch, name)) pids[pidN++] = atoi(e->d_name);
  }
  for (int s = 0; s <= seconds; s++) {
    for (ns t; (t = local()) < t0 + SEC(s);) nap(MS(5)), worst(worstNap, local() - t - MS(5));
    long *c = counters[s];
    char *p = strstr(strstr(slurp("/proc/net/snmp"), "\nTcp:") + 1, "\nTcp:");
    c[IN] = field(p, 10), c[OUT] = field(p, 11), c[RETRANS] = field(p, 12);
    c[UDP_DROPS] = field(strstr(strstr(p, "\nUdp:") + 1, "\nUdp:"), 3);
    p = slurp("/proc/stat") + 4;
    for (int i = 0; i < 8; i++) {
      long v = strtol(p, &p, 10);
      c[TOTAL] += v;
      if (i != 3 && i != 4) c[i == 7 ? STEAL : BUSY] += v;
    }
    if ((p = strstr(slurp("/proc/net/dev"), device)))
      sscanf(strchr(p, ':') + 1, "%*s %ld %*s %*s %*s %*s %*s %*s %*s %ld %*s %ld", c + PACKETS_IN,
             c + PACKETS_OUT, c + DEVICE_DROPS);
    c[OWN] = cpuOf(getpid());
    for (int i = 0; i < pidN; i++) c[TUNNEL + i] = cpuOf(pids[i]);
  }
  return unused;
}

static void report(void) {
  printf("I %d %ld %d %d %d %ld\n", me, sysconf(_SC_NPROCESSORS_ONLN), connN, downAtStart, broken,
         (long)skewError / 1000);
  for (int s = 0; s < seconds; s++) {
    long sum = 0, most = 0;
    printf("M %d", s);
    for (int i = 0; i < COUNTERS; i++) {
      long v = counters[s + 1][i] - counters[s][i];
      if (i < TUNNEL)
        printf(" %ld", v);
      else
        sum += v, most = v > most ? v : most;
    }
    printf(" %ld %ld %ld %ld", sum, most, (long)worstNap[s] / 1000000,
           (long)worstSync[s] / 1000000);
    for (int r = 0; r < ROLES; r++) printf(" %u", writes[s][r]);
    if (me >= B) printf("\nS %d %u %u %u %u", s, sent[s][0], sent[s][1], sent[s][2], sent[s][3]);
    for (int k = 0; k < KINDS; k++)
      for (int c = 0; c < CLASSES; c++) {
        int last = BUCKETS;
        while (last && !hist[s][k][c][last - 1]) last--;
        if (last) printf("\nH %d %d %d", s, k, c);
        for (int b = 0; b < last; b++) printf(" %u", hist[s][k][c][b]);
      }
    puts("");
  }
  for (int b = 0; b < B && me >= B; b++) {
    printf("A %d %u\n", b, ackedByLeader[b]);
    for (int s = 0; s < seconds; s++)
      if (lateByLeader[b][s]) printf("L %d %u %d\n", b, lateByLeader[b][s], s);
  }
}
