// What arrives
static void onFrame(Conn *c, Frame *f) {
  switch (f->type) {
    case HELLO:
      if ((c->role = f->class) == PEER) peers[f->via][f->lane] = c;
      if (c->role == PAGE) workerOf[f->lane] = c;
      break;
    case SEND:
      me < B ? route(c, f) : deliver(c, f);
      break;
    case SAVED:
      if (me < B) return answer(*f);
      record(f->second, K_ACK, f->class, now - f->due);
      if (f->class != HOT && f->second >= o_warm)
        ackedByLeader[leaderOf[f->lane]]++,
            lateByLeader[leaderOf[f->lane]][f->second] += now - f->due >= MS(50);
      break;
    case ENTRY:
      logs[f->class].leader = c, append(&logs[f->class], f + 1, f->length - sizeof *f, f->due);
      break;
    case SYNCED:
      followed[f->class - 1] = f->due;
      break;
  }
}

static void onEvent(Conn *c, int events) {
  static char space[1 << 18];
  ssize_t n = -1;
  if (events & (EPOLLERR | EPOLLHUP) ||
      (events & EPOLLIN && !(n = read(c->fd, space, sizeof space)))) {
    close(c->fd), c->fd = -1;
    if (c->dials && !c->up)
      c->due = 0, flushAt(c, now + MS(200));
    else
      broken += now < tEnd;
    return;
  }
  if (events & EPOLLOUT)
    c->up = 1, c->blocked = 0, watchFd(EPOLL_CTL_MOD, c->fd, EPOLLIN, c - conns), flush(c);
  if (n < 0) return;
  int partial = c->in.n > 0;
  if (partial) put(&c->in, space, n);
  char *from = partial ? c->in.p : space, *p = from, *end = p + (partial ? c->in.n : (size_t)n);
  for (; end - p >= 4 && end - p >= ((Frame *)p)->length; p += ((Frame *)p)->length)
    onFrame(c, (Frame *)p);
  if (partial)
    drop(&c->in, p - from);
  else
    put(&c->in, p, end - p);
}
