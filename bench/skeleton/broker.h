// A broker
typedef struct {
  pthread_mutex_t lock;
  pthread_cond_t more;
  Buf queue;
  long queued, told;
  _Atomic long synced;
  Conn *leader;
} Log;

static Log logs[3];  // its own, and those of the two brokers before it
static Conn *peers[HOSTS][16], *followers[2], *workerOf[8192];
static Buf waiting, inFlight;
static long entry, followed[2];
static ns nextEntry;
static int syncedFd;

static void *syncer(void *arg) {
  Log *g = arg;
  char path[4096];
  snprintf(path, sizeof path, "%s/log-%d-%d", dataDir, me, (int)(g - logs));
  int fd = open(path, O_WRONLY | O_CREAT | O_TRUNC | O_APPEND, 0644);
  if (fd < 0) die(path);
  unlink(path);
  Buf mine = {0};
  for (size_t cached = 0;; mine.n = 0) {
    pthread_mutex_lock(&g->lock);
    while (!g->queue.n) pthread_cond_wait(&g->more, &g->lock);
    Buf b = g->queue;
    g->queue = mine;
    mine = b;
    long upTo = g->queued;
    pthread_mutex_unlock(&g->lock);
    ns began = local();
    if (write(fd, mine.p, mine.n) != (ssize_t)mine.n || fdatasync(fd)) die("append");
    worst(worstSync, local() - began);
    g->synced = upTo;
    eventfd_write(syncedFd, 1);
    if ((cached += mine.n) > 1 << 20) posix_fadvise(fd, 0, 0, POSIX_FADV_DONTNEED), cached = 0;
  }
  return 0;
}

static void append(Log *g, const void *p, size_t n, long index) {
  pthread_mutex_lock(&g->lock);
  put(&g->queue, p, n), g->queued = index;
  pthread_mutex_unlock(&g->lock);
  pthread_cond_signal(&g->more);
}

static void answer(Frame f) {
  Conn *c = &conns[f.back[--f.hops]];
  f.length = sizeof f, f.type = SAVED;
  post(c, &f, sizeof f,
       c->role != EDGE ? onTick(o_tick)
       : !--c->owed    ? now
                       : now + MS(f.class == HOT ? o_hotgather : o_gather));
}

static void route(Conn *from, Frame *f) {
  int to = leaderOf[f->lane], c = o_cols;
  f->back[f->hops++] = from - conns;
  from->owed++;
  if (to == me) return put(&waiting, f, f->length);
  if (o_detour && f->hops == 1)
    to = f->via;
  else if (!linked(me, to))
    to = (me / D / c * c + to / D % c) * D + me % D;
  post(peers[to][rnd() % (int)o_width], f, f->length, onTick(o_tick));
}

static void brokerStep(void) {
  for (Log *g = logs + 1; g < logs + 3; g++)
    if (g->told < g->synced) {
      Frame f = {sizeof f, SYNCED, g - logs, .due = g->told = g->synced};
      post(g->leader, &f, sizeof f, onTick(o_repltick));
    }
  if (inFlight.n &&
      (logs->synced >= entry) + (followed[0] >= entry) + (followed[1] >= entry) >= 2) {
    for (char *p = inFlight.p; p < inFlight.p + inFlight.n; p += ((Frame *)p)->length) {
      Frame *f = (Frame *)p;
      answer(*f);
      post(workerOf[f->lane], f, f->length, onTick(o_pagetick));
    }
    inFlight.n = 0;
  }
  if (!inFlight.n && waiting.n && now >= nextEntry) {
    Buf b = inFlight;
    inFlight = waiting;
    waiting = b;
    nextEntry = now + MS(o_pace), entry++;
    for (int i = 0; i < 2; i++) {
      Frame f = {sizeof f + inFlight.n, ENTRY, i + 1, .due = entry};
      post(followers[i], &f, sizeof f, onTick(o_repltick));
      put(&followers[i]->out, inFlight.p, inFlight.n);
    }
    append(logs, inFlight.p, inFlight.n, entry);
  }
}

enum { LISTENER = 1 << 20, SYNCS };

static int listener;

static void startBroker(void) {
  listener = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0);
  setOption(listener, SOL_SOCKET, SO_REUSEADDR, 1), prepare(listener);
  if (bindMine(listener) || listen(listener, 4096)) die("listen");
  watchFd(EPOLL_CTL_ADD, listener, EPOLLIN, LISTENER);
  watchFd(EPOLL_CTL_ADD, syncedFd = eventfd(0, EFD_NONBLOCK), EPOLLIN | EPOLLET, SYNCS);
  for (int i = 0; i < 3; i++) pthread_create(&(pthread_t){0}, 0, syncer, logs + i);
  for (int b = 0; b < B; b++)
    if (linked(me, b) && ((b - me + B) % B * 2 < B || ((b - me + B) % B * 2 == B && me < b)))
      for (int w = 0; w < o_width; w++) peers[b][w] = planConn(PEER, b, w);
  for (int i = 0; i < 2; i++) {  // zones are b % 3, so these are in the other two
    int b = (me + 1 + i) % B;
    followers[i] = o_share && peers[b][0] ? peers[b][0] : planConn(REPL, b, 0);
  }
}
