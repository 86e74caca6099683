// Placement, the same on every machine
static int leaderOf[8192], isHot[HOSTS];
static double share[8192];

static int districtSize(int d) { return (B - d + D - 1) / D; }

static int linked(int a, int b) {
  int c = o_cols;
  return a != b && (a % D == b % D || (o_convoy && (isHot[a] || isHot[b]))) &&
         (!c || a / D / c == b / D / c || a / D % c == b / D % c);
}

static void place(void) {
  for (int i = 0; i < hotN; i++) isHot[leaderOf[lanes + i] = i * B / hotN] = 1;
  for (int l = 0, b = 0; l < lanes; l++, b = (b + 1) % B) {
    while (o_apart && isHot[b]) b = (b + 1) % B;
    leaderOf[l] = b;
  }
  double sum = 0;
  for (int k = 1; k <= o_keys; k++) sum += pow(k, -o_zipf);
  for (int k = 1; k <= o_keys; k++) {
    double w = pow(k, -o_zipf) / sum;
    int parts = ceil(w * o_rate / o_keycap);
    for (int i = 0; i < parts; i++) share[(mix(k) + i) % lanes] += w / parts;
  }
  for (int l = 1; l < lanes; l++) share[l] += share[l - 1];
}
