package dev.braid.fuzz;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.ArgumentsProvider;
import org.junit.jupiter.params.support.ParameterDeclarations;

/** The inputs that fuzzing has found for a target, one a line in hex. Every build replays them. */
public final class Corpus implements ArgumentsProvider {
  @Override
  public Stream<Arguments> provideArguments(ParameterDeclarations unused, ExtensionContext context)
      throws IOException {
    Path file = Path.of("corpus", context.getRequiredTestMethod().getName() + ".hex");
    return Files.readAllLines(file).stream()
        .map(line -> Arguments.of((Object) HexFormat.of().parseHex(line)));
  }
}
