// Frames and connections
enum { HELLO, SEND, SAVED, ENTRY, SYNCED, PROGRESS };

typedef struct __attribute__((packed)) {
  uint32_t length;
  uint8_t type, class, hops, second;
  uint16_t lane, via, back[3], pad;  // back: the connection at each hop, for the answer
  ns due, stamp;  // scheduled send time, on the producer's and the server's clock
} Frame;

typedef struct {
  char *p;
  size_t n, cap;
} Buf;

typedef struct {
  int fd, role, host, tag, up, dials, blocked, owed;
  ns due;
  Buf in, out;
} Conn;

static Conn conns[65536];
static int connN, ep, broken, downAtStart;

static char *grow(Buf *b, size_t n) {
  if (b->n + n > b->cap && !(b->p = realloc(b->p, b->cap = (b->n + n) * 2))) die("realloc");
  return b->p + (b->n += n) - n;
}

static void put(Buf *b, const void *p, size_t n) {
  if (n) memcpy(grow(b, n), p, n);
}

static void drop(Buf *b, size_t n) {
  if (n) memmove(b->p, b->p + n, b->n -= n);
}

typedef struct {
  ns at;
  Conn *c;
} Timer;

static Timer heap[1 << 20];
static int heapN;

static void flushAt(Conn *c, ns at) {
  if (c->due && c->due <= at) return;
  int i = heapN++;
  for (; i && heap[(i - 1) / 2].at > at; i = (i - 1) / 2) heap[i] = heap[(i - 1) / 2];
  heap[i] = (Timer){c->due = at, c};
}

static Timer pop(void) {
  Timer top = heap[0], last = heap[--heapN];
  int i = 0;
  for (int k; (k = 2 * i + 1) < heapN; heap[i] = heap[k], i = k) {
    k += k + 1 < heapN && heap[k + 1].at < heap[k].at;
    if (heap[k].at >= last.at) break;
  }
  heap[i] = last;
  return top;
}

static ns onTick(double ms) {
  ns t = MS(ms);
  return t ? now + t - (now + phase) % t : now;
}

static void post(Conn *c, const void *p, size_t n, ns at) {
  if (c) put(&c->out, p, n), flushAt(c, at);
}

static void watchFd(int op, int fd, int events, int id) {
  epoll_ctl(ep, op, fd, &(struct epoll_event){events, {.u32 = id}});
}

static void setOption(int fd, int level, int name, int v) {
  setsockopt(fd, level, name, &v, sizeof v);
}

static int bindMine(int fd) {  // every interface, unless the whole run is on the loopback
  struct sockaddr_in a = addr[me];
  if (addr[0].sin_addr.s_addr != addr[B + N].sin_addr.s_addr) a.sin_addr.s_addr = INADDR_ANY;
  return bind(fd, (void *)&a, sizeof a);
}

static void delayAcks(Conn *c) {
  if (o_delack) setOption(c->fd, IPPROTO_TCP, TCP_QUICKACK, 0);
}

static void prepare(int fd) {
  setOption(fd, IPPROTO_TCP, TCP_NODELAY, 1);
  if (o_cubic && setsockopt(fd, IPPROTO_TCP, TCP_CONGESTION, "cubic", 5)) die("cubic");
  setsockopt(fd, SOL_SOCKET, SO_LINGER, &(struct linger){1, 0}, sizeof(struct linger));
}

static void dial(Conn *c) {
  if ((c->fd = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0)) < 0) die("socket");
  prepare(c->fd);
  connect(c->fd, (void *)&addr[c->host], sizeof *addr);
  c->blocked = 1;
  watchFd(EPOLL_CTL_ADD, c->fd, EPOLLIN | EPOLLOUT, c - conns);
}

static void flush(Conn *c) {
  if (c->fd < 0 && c->dials && !c->up) dial(c);
  if (c->fd < 0 || c->blocked || !c->out.n) return;
  ssize_t n = write(c->fd, c->out.p, c->out.n);
  if (n > 0) drop(&c->out, n), writes[secondOf(now)][c->role]++, delayAcks(c);
  if (c->out.n) c->blocked = 1, watchFd(EPOLL_CTL_MOD, c->fd, EPOLLIN | EPOLLOUT, c - conns);
}

// Connections are opened at random moments of the set-up's first two thirds.
static Conn *planConn(int role, int host, int tag) {
  Conn *c = &conns[connN++];
  *c = (Conn){.fd = -1, .role = role, .host = host, .tag = tag, .dials = 1};
  Frame f = {sizeof f, HELLO, role, .lane = tag, .via = me};
  post(c, &f, sizeof f, t0 - SEC(o_setup * (0.9 - 0.6 * uni())));
  return c;
}
