package dev.braid.history;

import java.util.Optional;

/**
 * What an archive is called in its cluster. Its ID is in both names, so a copier that is given
 * another bucket starts another archive, and cannot take messages from this one.
 *
 * @param group that of the copiers on the topic, and of the keeper on the receipts
 */
public record ArchiveNames(String topic, String group) {
  public static ArchiveNames of(String topic, int archive) {
    return new ArchiveNames(topic, CopyKind.ARCHIVE.groupOf(archive));
  }

  /** Of the archive whose copiers or keeper this group of this topic is; or empty. */
  public static Optional<ArchiveNames> find(String topic, String group) {
    if (!CopyKind.of(group).equals(Optional.of(CopyKind.ARCHIVE))) {
      return Optional.empty();
    }
    int suffix = topic.endsWith("." + group) ? group.length() + 1 : 0;
    return Optional.of(new ArchiveNames(topic.substring(0, topic.length() - suffix), group));
  }

  public String receipts() {
    return topic + "." + group;
  }
}
