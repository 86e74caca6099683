package dev.braid.broker;

/**
 * A log lacks a commit of its own that the rest of the cluster remembers. If it went on, it would
 * give out the same IDs and versions again, with other meanings.
 */
public final class RolledBackException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  public RolledBackException(int log, String evidence) {
    super(
        "log "
            + log
            + " is older than the rest of the cluster: "
            + evidence
            + ". If you meant a restore, use copies that were taken while all nodes were stopped."
            + " If not, keep every folder: 'braid node export' reads them");
  }
}
