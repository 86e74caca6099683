package dev.braid.bench.load;

/** What an {@link Agent} does: generate or consume. It is made with its clients connected. */
interface Role {
  /** Returns at once. */
  void start(RunClock clock);

  void obey(Instruction instruction);

  Status status();

  /** Stops its clients. Nothing is recorded afterwards. */
  void finish();
}
