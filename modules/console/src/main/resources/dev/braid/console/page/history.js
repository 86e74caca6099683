// What each lane has carried over time. Nodes keep no such record, so it is built up here from each
// lane's running total. That also makes a stretch that nobody watched come out as its true average.

const MOST_SAMPLES = 360;

export class History {
  #samples = new Map();
  #heatPerMessage = 0;

  record(lanes, now) {
    const busy = lanes.filter(({ row }) => row.messages_per_second > 0);
    this.#heatPerMessage =
      d3.median(busy, ({ row }) => row.heat / row.messages_per_second) ?? this.#heatPerMessage;
    this.#samples = new Map(lanes.map((lane) => [lane.row.lane, this.#extended(lane, now)]));
  }

  #extended(lane, now) {
    const samples = this.#samples.get(lane.row.lane) ?? [{ time: lane.born_millis, written: 0 }];
    const last = samples.at(-1);
    const time = lane.sealed_millis ?? now;
    if (lane.written != null && lane.written >= last.written && time > last.time) {
      samples.push({ time, written: lane.written, heatPerMessage: this.#heatPerMessage });
    }
    return samples.length <= MOST_SAMPLES
      ? samples
      : samples.filter((_, i) => i % 2 === 0 || i > MOST_SAMPLES / 2);
  }

  /** The lane's rate and heat at a time. Outside what is known of it, those of the nearest stretch. */
  at(lane, time) {
    const samples = this.#samples.get(lane.row.lane);
    if (samples.length < 2) return { rate: 0, heat: 0 };
    const i = byTime(samples, time, 1, samples.length - 1);
    const [from, to] = [samples[i - 1], samples[i]];
    const rate = (1000 * (to.written - from.written)) / (to.time - from.time);
    return { rate, heat: rate * to.heatPerMessage };
  }
}

const byTime = d3.bisector((sample) => sample.time).left;
