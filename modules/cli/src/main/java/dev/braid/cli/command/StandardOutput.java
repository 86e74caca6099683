package dev.braid.cli.command;

import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileNotFoundException;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** Lines that a group's progress, or a bookmark, may pass only once they are handed over. */
final class StandardOutput {
  private static final int BUFFER_BYTES = 64 << 10;

  /** Not a PrintStream, which would hide a failure. */
  private final OutputStream out =
      new BufferedOutputStream(new FileOutputStream(FileDescriptor.out), BUFFER_BYTES);

  private final boolean file = Files.isRegularFile(Path.of("/dev/stdout"));
  private final Optional<OutputPipe> pipe;

  /** It stays: a sync that follows a failed one may succeed, though the lines are gone. */
  private volatile IOException failure;

  StandardOutput() throws IOException {
    pipe = OutputPipe.find();
  }

  boolean isFile() {
    return file;
  }

  boolean isPipe() {
    return pipe.isPresent();
  }

  boolean hasLostReader() {
    return pipe.filter(OutputPipe::hasLostReader).isPresent();
  }

  Optional<IOException> failure() {
    return Optional.ofNullable(failure);
  }

  /**
   * Keeps the first message from joining half a line that an earlier run left in the file. Half an
   * object is not JSON, so it can be ended. Half a plain value would then pass for a message.
   */
  void beginLine(boolean json) throws IOException {
    if (!file || !endsInMidLine()) {
      return;
    } else if (!json) {
      throw new IllegalArgumentException(
          "standard output is a file that ends in half a line, as a kill or a full disk leaves it."
              + " Remove that line, and run this again: its message will come again");
    }
    writeLine(new byte[0]);
    flush();
  }

  private static boolean endsInMidLine() throws IOException {
    try (var written = new RandomAccessFile("/dev/stdout", "r")) {
      written.seek(Math.max(0, written.length() - 1));
      int last = written.read();
      return last >= 0 && last != '\n';
    } catch (FileNotFoundException unreadable) {
      return false;
    }
  }

  void writeLine(byte[] text) throws IOException {
    requireSound();
    try {
      out.write(Lines.ended(text));
    } catch (IOException e) {
      failure = e;
      throw e;
    }
  }

  void flush() throws IOException {
    out.flush();
  }

  /** Returns once every line is synced to its file, or has been taken out of its pipe. */
  void handOver() throws IOException {
    requireSound();
    try {
      out.flush();
      if (file) {
        FileDescriptor.out.sync();
      } else if (pipe.isPresent()) {
        pipe.get().awaitEmpty();
      }
    } catch (IOException e) {
      failure = e;
      throw e;
    }
  }

  private void requireSound() throws IOException {
    if (failure != null) {
      throw failure;
    }
  }
}
