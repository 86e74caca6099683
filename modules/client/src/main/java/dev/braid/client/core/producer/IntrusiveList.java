package dev.braid.client.core.producer;

import java.util.ArrayList;
import java.util.List;

/**
 * A list that is linked through its own elements, so that any of them leaves it without a search or
 * a hash. With thousands of producers in a process, each other object touched is a cache miss.
 */
@SuppressWarnings("unchecked") // Only elements of one type are linked to each other.
public final class IntrusiveList<E extends IntrusiveList.Element> {
  /** It may be in one list at a time. */
  public abstract static class Element {
    private Element previous;
    private Element next;
  }

  private Element first;
  private Element last;

  /** Null if it is empty. */
  public E first() {
    return (E) first;
  }

  /** Null for the last. */
  public E after(Element element) {
    return (E) element.next;
  }

  /** Null for the first. */
  public E before(Element element) {
    return (E) element.previous;
  }

  public void add(E added) {
    Element element = added;
    element.previous = last;
    if (last == null) {
      first = element;
    } else {
      last.next = element;
    }
    last = element;
  }

  /** False if it is in no list. One that has left keeps no other in memory. */
  public boolean remove(Element element) {
    if (element == first) {
      first = element.next;
    } else if (element.previous != null) {
      element.previous.next = element.next;
    } else {
      return false;
    }
    if (element == last) {
      last = element.previous;
    } else {
      element.next.previous = element.previous;
    }
    element.previous = null;
    element.next = null;
    return true;
  }

  public List<E> toList() {
    List<E> elements = new ArrayList<>();
    for (E it = first(); it != null; it = after(it)) {
      elements.add(it);
    }
    return elements;
  }

  public void clear() {
    while (first != null) {
      remove(first);
    }
  }
}
