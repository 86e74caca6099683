package dev.braid.server.security;

import dev.braid.protocol.model.NodeReport.Notice;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * How long a node's credentials will go on working.
 *
 * @param certificate the first to expire, of its own and its issuers'
 * @param complaint why the files now in its folder were not taken
 */
public record CertificateStatus(
    int node, X509Certificate certificate, Optional<String> complaint, Instant now) {
  private static final Duration LONGEST_WARNING = Duration.ofDays(30);

  /** Automatic issuers renew with a third of the life left, so a fifth means that one is late. */
  private static final int WARNING_PART_OF_LIFE = 5;

  public Duration remaining() {
    return Duration.between(now, end());
  }

  public boolean isRenewalDue() {
    Duration life = Duration.between(certificate.getNotBefore().toInstant(), end());
    return remaining().compareTo(LONGEST_WARNING) < 0
        && remaining().compareTo(life.dividedBy(WARNING_PART_OF_LIFE)) < 0;
  }

  private Instant end() {
    return certificate.getNotAfter().toInstant();
  }

  List<Notice> notices() {
    String which =
        "Node " + node + " needs the certificate " + certificate.getSubjectX500Principal();
    List<Notice> notices = new ArrayList<>();
    if (remaining().isNegative()) {
      notices.add(new Notice(true, which + ", which expired at " + end() + ". Renew it."));
    } else if (isRenewalDue()) {
      notices.add(new Notice(false, which + ", which expires at " + end() + ". Renew it."));
    }
    complaint
        .map(
            why -> "Node " + node + " keeps its earlier certificate, and could not restart: " + why)
        .ifPresent(text -> notices.add(new Notice(true, text)));
    return notices;
  }
}
