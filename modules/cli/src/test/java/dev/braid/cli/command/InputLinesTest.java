package dev.braid.cli.command;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class InputLinesTest {
  @Test
  void anEditorsMarksAreInNoLine() throws IOException {
    assertThat(read("\ufeffa\r\n\r\nb\n\ufeffc\r", UTF_8)).containsExactly("a", "", "b", "c");
    assertThat(read("\ufeff", UTF_8)).isEmpty();
  }

  @Test
  void everyOtherByteIsKept() throws IOException {
    assertThat(read("a\rb\r\r\n\u00ff\u00fe\0 \n\nc\rd", ISO_8859_1))
        .containsExactly("a\rb\r", "\u00ff\u00fe\0 ", "", "c\rd");
  }

  @Test
  void inputThatNewlinesDoNotCutIsRefusedAtItsFirstLine() {
    assertThatThrownBy(() -> read("\ufeffa\r\nb\r\n", UTF_16LE)).hasMessageContaining("UTF-16");
    assertThatThrownBy(() -> read("\ufeffa\nb\n", UTF_16BE)).hasMessageContaining("UTF-16");
    assertThatThrownBy(() -> read("a\rb\r", UTF_8)).hasMessageContaining("carriage returns");
  }

  private static List<String> read(String text, Charset charset) throws IOException {
    InputLines lines = new InputLines(new ByteArrayInputStream(text.getBytes(charset)));
    List<String> read = new ArrayList<>();
    for (byte[] line; (line = lines.next()) != null; ) {
      read.add(new String(line, charset));
    }
    return read;
  }
}
