package dev.braid.net;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import dev.braid.fuzz.Corpus;
import dev.braid.fuzz.Decoders;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.provider.ArgumentsSource;

class FramingFuzzTest {
  /** However a stream arrives in pieces, it is cut as a plain reading of the whole would cut it. */
  @ArgumentsSource(Corpus.class)
  @FuzzTest(maxDuration = Decoders.DURATION)
  void stream(byte[] stream) {
    int piece = 1 + stream.length % 7;
    List<ByteBuffer> frames = new ArrayList<>();
    FrameReader reader =
        new FrameReader(
            new FrameReader.Sink() {
              @Override
              public boolean takesLarge(long bytes) {
                return true;
              }

              @Override
              public boolean onFrame(byte[] frame) {
                frames.add(ByteBuffer.wrap(frame));
                return true;
              }
            });
    for (int at = 0; at < stream.length; at += piece) {
      reader.read(ByteBuffer.wrap(stream, at, Math.min(piece, stream.length - at)));
    }
    assertThat(frames).isEqualTo(framesOf(ByteBuffer.wrap(stream)));
  }

  private static List<ByteBuffer> framesOf(ByteBuffer stream) {
    List<ByteBuffer> frames = new ArrayList<>();
    while (stream.remaining() >= Integer.BYTES) {
      int length = stream.getInt();
      if (length < 0 || length > stream.remaining()) {
        break;
      }
      frames.add(stream.slice(stream.position(), length));
      stream.position(stream.position() + length);
    }
    return frames;
  }
}
