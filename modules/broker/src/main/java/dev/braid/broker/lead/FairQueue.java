package dev.braid.broker.lead;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Appends that do not fit in one entry, served by deficit round robin: among principals, and then
 * among each one's lanes. One principal's appends to one lane stay in order.
 *
 * <p>The queues that have outlasted a turn divide one entry between them as their quantum. So a
 * round is hardly longer than an entry, and a quiet lane gets into nearly every one.
 */
final class FairQueue {
  private final int roundBytes;
  private final Node root = new Node();

  /** The root has a child for each principal, and that has one for each lane. */
  private final class Node {
    /** In the order of their turns. The first is having its turn, once it has been credited. */
    final SequencedMap<Object, Node> children = new LinkedHashMap<>();

    final ArrayDeque<Proposals.Pending> appends = new ArrayDeque<>();
    long bytes;
    long deficit;
    boolean credited;
    boolean backlogged;
    int backloggedChildren;

    Node child(Object key, int addedBytes) {
      Node child = children.computeIfAbsent(key, _ -> new Node());
      child.bytes += addedBytes;
      return child;
    }

    Proposals.Pending poll() {
      if (children.isEmpty()) {
        return appends.remove();
      }
      Node child = takeTurn();
      Proposals.Pending append = child.poll();
      child.deficit -= append.bytes();
      child.bytes -= append.bytes();
      if (child.bytes == 0) {
        children.pollFirstEntry();
        backloggedChildren -= child.backlogged ? 1 : 0;
      }
      return append;
    }

    private Node takeTurn() {
      while (true) {
        var first = children.firstEntry();
        Node child = first.getValue();
        if (!child.credited) {
          child.credited = true;
          child.deficit += roundBytes / (child.backlogged ? backloggedChildren : children.size());
        }
        if (child.deficit >= 0) {
          return child;
        }
        backloggedChildren += child.backlogged ? 0 : 1;
        child.backlogged = true;
        child.credited = false;
        children.putLast(first.getKey(), child);
      }
    }
  }

  FairQueue(int roundBytes) {
    this.roundBytes = roundBytes;
  }

  void add(Proposals.Pending append) {
    root.child(append.principal(), append.bytes())
        .child(append.append().lane(), append.bytes())
        .appends
        .add(append);
  }

  boolean isEmpty() {
    return root.children.isEmpty();
  }

  Proposals.Pending remove() {
    return root.poll();
  }

  long bytesOf(String principal) {
    Node node = root.children.get(principal);
    return node == null ? 0 : node.bytes;
  }

  long bytesOf(String principal, long lane) {
    Node node = root.children.get(principal);
    return node == null || !node.children.containsKey(lane) ? 0 : node.children.get(lane).bytes;
  }
}
