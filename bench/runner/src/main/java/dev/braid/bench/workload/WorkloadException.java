package dev.braid.bench.workload;

/** A workload that cannot be run. The message says where and why. */
public final class WorkloadException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public WorkloadException(String message) {
    super(message);
  }
}
