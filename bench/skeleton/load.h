// A load machine: producers and workers
static Conn **homes;
static int mine, homeN;
static ns nextSend, *workerFree;

static double saleAt(ns t) {
  return o_sale * fmin(1, fmax(0, ((t - t0) / 1e9 - o_warm - o_base) / o_ramp));
}

static void startLoad(void) {
  int k = me - B;
  mine = ((int)o_producers - k + N - 1) / N, homeN = o_homes;
  homes = calloc(mine * D * homeN, sizeof *homes);
  for (int d = 0; d < D; d++) {
    int members[HOSTS], n = 0;
    for (int b = d; b < B; b += D)
      if (!(o_apart && isHot[b])) members[n++] = b;
    if (!n)
      for (int b = d; b < B; b += D) members[n++] = b;
    for (int p = 0; p < mine; p++)
      for (int h = 0; h < homeN; h++) {  // evenly over the district, in a different order for each
        int i = o_near ? (k * mine + p) * n / (N * mine) + h * (homeN < n ? n / homeN : 1)
                       : (k * mine + p) * homeN + h;
        homes[(p * D + d) * homeN + h] = planConn(EDGE, members[(i + mix(d) % n) % n], 0);
      }
  }
  workerFree = calloc(o_workers, sizeof *workerFree);
  for (int l = 0; l < lanes + hotN; l++)
    if (l % (int)o_workers % N == k) planConn(PAGE, leaderOf[l], l);
  nextSend = t0;
}

static void generate(void) {
  static char body[8192];
  while (nextSend <= now && nextSend < tEnd) {
    double sale = saleAt(nextSend), all = o_rate + sale;
    Frame *f = (Frame *)body;
    int lane = 0;
    if (uni() * all < sale)
      lane = lanes + rnd() % hotN;
    else {
      double u = uni();
      for (int hi = lanes - 1; lane < hi;) {
        int m = (lane + hi) / 2;
        if (share[m] < u)
          lane = m + 1;
        else
          hi = m;
      }
    }
    int leader = leaderOf[lane], d = leader % D;
    double payload = 256 * exp(0.596 * sqrt(-2 * log(uni())) * cos(2 * M_PI * uni()));
    *f = (Frame){94 + fmin(payload, 8000),
                 SEND,
                 lane >= lanes   ? HOT
                 : lane == 1     ? MATES
                 : isHot[leader] ? NEIGHBOURS
                                 : OTHERS,
                 .second = secondOf(nextSend),
                 .lane = lane,
                 .due = nextSend,
                 .stamp = nextSend + skew};
    int p = rnd() % mine;
    if (o_convoy && f->class == HOT) d = ((me - B) * mine + p) * D / (N * mine);
    Conn *c = homes[(p * D + d) * homeN + mix(lane) % homeN];
    if (o_detour) do
        f->via = d + D * (rnd() % districtSize(d));
      while (f->via == c->host || f->via == leader);
    post(c, f, f->length, nextSend + MS(f->class == HOT ? o_hotlinger : o_linger));
    sent[f->second][f->class]++;
    record(f->second, K_LAG, 0, now - nextSend);
    nextSend -= log(uni()) * 1e9 * o_producers / (all * mine);
  }
}

static void deliver(Conn *c, Frame *f) {
  ns *idle = &workerFree[f->lane % (int)o_workers], begins = *idle > now ? *idle : now;
  *idle = begins + 20000;
  record(f->second, K_DELIVERY, f->class, begins + skew - f->stamp);
  if (!c->out.n) post(c, &(Frame){sizeof *f, PROGRESS}, sizeof *f, now + MS(o_progress));
}
