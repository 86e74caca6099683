import java.util.Random;

/**
 * What it costs to hold a record until its answer and to copy it into a frame: in an array of its
 * own, or in its producer's ring. Arguments: producers, bytes in a record, and sends in flight.
 */
public class Ring {
  static final class Producer {
    byte[] ring;
    int at;
  }

  static byte[] frame;

  public static void main(String[] args) {
    Producer[] producers = new Producer[Integer.parseInt(args[0])];
    byte[] value = new byte[Integer.parseInt(args[1])];
    byte[][] inFlight = new byte[Integer.parseInt(args[2])][];
    frame = new byte[value.length];
    for (int i = 0; i < producers.length; i++) {
      producers[i] = new Producer();
      producers[i].ring = new byte[value.length * (32 + 2 * inFlight.length / producers.length)];
    }
    int[] turns = new Random(1).ints(10_000_000, 0, producers.length).toArray();
    for (int round = 0; round < 4; round++) {
      long start = System.nanoTime();
      inArrays(turns.length, value, inFlight);
      long middle = System.nanoTime();
      inRings(turns, value, producers);
      System.out.printf(
          "arrays %d ns, rings %d ns%n",
          (middle - start) / turns.length, (System.nanoTime() - middle) / turns.length);
    }
  }

  static void inArrays(int count, byte[] value, byte[][] inFlight) {
    for (int i = 0; i < count; i++) {
      byte[] record = value.clone();
      inFlight[i % inFlight.length] = record;
      System.arraycopy(record, 0, frame, 0, value.length);
    }
  }

  static void inRings(int[] turns, byte[] value, Producer[] producers) {
    for (int turn : turns) {
      Producer it = producers[turn];
      it.at = (it.at + value.length) % it.ring.length;
      System.arraycopy(value, 0, it.ring, it.at, value.length);
      System.arraycopy(it.ring, it.at, frame, 0, value.length);
    }
  }
}
